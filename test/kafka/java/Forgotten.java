import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** Sends an idempotent producer's first batch twice at once, again after some seconds, and then in a new epoch. Arguments: a port on loopback, a topic, the seconds. */
public class Forgotten {
  static Socket socket;

  static AbstractResponse ask(AbstractRequest request) throws Exception {
    var header = new RequestHeader(request.apiKey(), request.version(), "check", 1);
    var frame = request.serializeWithHeader(header);
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(frame.remaining());
    out.write(frame.array(), frame.arrayOffset() + frame.position(), frame.remaining());
    var in = new DataInputStream(socket.getInputStream());
    return AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
  }

  public static void main(String[] args) throws Exception {
    socket = new Socket("127.0.0.1", Integer.parseInt(args[0]));
    long id = -1;
    for (var init = new InitProducerIdRequestData().setTransactionalId(null); id < 0; Thread.sleep(100)) {
      var answer = (InitProducerIdResponse) ask(new InitProducerIdRequest.Builder(init.setTransactionTimeoutMs(1000)).build((short) 1));
      id = answer.data().errorCode() == 0 ? answer.data().producerId() : -1;
    }
    var record = new SimpleRecord(System.currentTimeMillis(), "first".getBytes());
    for (int attempt = 0; attempt < 4; attempt++) {
      Thread.sleep(attempt == 2 ? 1000 * Long.parseLong(args[2]) : 0);
      var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
      var batch = MemoryRecords.withIdempotentRecords(Compression.NONE, id, (short) (attempt / 3), 0, record);
      data.topicData().add(new ProduceRequestData.TopicProduceData().setName(args[1]).setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
      var p = ((ProduceResponse) ask(new ProduceRequest(data, (short) 8))).data().responses().iterator().next().partitionResponses().get(0);
      System.out.print(p.errorCode() == 0 ? p.baseOffset() + " " : "error-" + p.errorCode() + " ");
    }
  }
}
