package io.github.switchyardlog;

import static org.junit.jupiter.api.Assertions.assertSame;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HandlesTest {
  @Test
  @Timeout(120)
  void onlyHandlesThatAreHeldOutlastManyOthers() throws InterruptedException {
    try (var client = Client.create("127.0.0.1:1")) { // No call is made.
      Log held = client.log("held").only(7);
      var dropped = new WeakReference<>(client.log("dropped"));
      for (int n = 0; n < 2 * Handles.FEW; n++) {
        client.log("other-" + n);
      }
      while (!dropped.refersTo(null)) {
        System.gc();
        Thread.sleep(1);
      }
      assertSame(held, client.log("held").only(7));
    }
  }
}
