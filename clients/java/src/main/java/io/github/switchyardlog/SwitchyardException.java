package io.github.switchyardlog;

import com.google.protobuf.Any;
import com.google.protobuf.InvalidProtocolBufferException;
import io.github.switchyardlog.v1.Error;
import io.github.switchyardlog.v1.Error.Code;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.protobuf.StatusProto;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/**
 * Why a call failed. Each error that a program can act on has a subclass, with the numbers that it
 * needs. After an append, {@link #mayHaveLanded} says whether the batch may be in the log.
 */
public class SwitchyardException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Error details;

  /** An earlier run of the program may have landed the batch, whatever became of this attempt. */
  private boolean byEarlierRun;

  private SwitchyardException(Error details) {
    super(details.getMessage());
    this.details = details;
  }

  /** {@return the error's code in the API} */
  public Code code() {
    return details.getCode();
  }

  /** {@return the error as the API's message} */
  public Error details() {
    return details;
  }

  /**
   * {@return whether an append that failed with this may be in the log, now or later} If so, it is
   * there at most once.
   */
  public boolean mayHaveLanded() {
    return byEarlierRun
        || switch (code()) {
          case UNKNOWN, ALREADY_LANDED, CODE_UNSPECIFIED, UNRECOGNIZED -> true;
          case EXPIRED -> !details.getAttemptDidNotLand();
          default -> false;
        };
  }

  /** No answer came. The call may have taken effect, or may still. */
  public static final class Unknown extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Unknown(Error details) {
      super(details);
    }
  }

  /** A writer's buffer is full. The batch was not sent. */
  public static final class Refused extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Refused(Error details) {
      super(details);
    }
  }

  /** The log's tail was not the one expected. */
  public static final class WrongTail extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private WrongTail(Error details) {
      super(details);
    }

    /** {@return the tail that the batch found} */
    public long tail() {
      return details().getValue();
    }
  }

  /** The log's fence is above the batch's, or is in another generation. Stop leading. */
  public static final class Fenced extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Fenced(Error details) {
      super(details);
    }

    /** {@return the log's fence} */
    public long fence() {
      return details().getValue();
    }
  }

  /** An earlier batch of the pipeline failed, so this one was not appended. */
  public static final class Stopped extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Stopped(Error details) {
      super(details);
    }
  }

  /** The batch landed so long ago that its position is forgotten. */
  public static final class AlreadyLanded extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private AlreadyLanded(Error details) {
      super(details);
    }
  }

  /** The log has forgotten the writer. If the batch may have landed, read the log to find out. */
  public static final class Expired extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Expired(Error details) {
      super(details);
    }
  }

  /** A named writer's token was used for other bytes. */
  public static final class TokenReused extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private TokenReused(Error details) {
      super(details);
    }

    /** {@return the writer's next unused sequence number} */
    public long next() {
      return details().getValue();
    }
  }

  /** A named writer skipped a sequence number. */
  public static final class OutOfSequence extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private OutOfSequence(Error details) {
      super(details);
    }

    /** {@return the number that the log expects} */
    public long next() {
      return details().getValue();
    }
  }

  /** The batch is over 1 MiB or 8,192 entries. */
  public static final class TooLarge extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private TooLarge(Error details) {
      super(details);
    }
  }

  /** The request is malformed. */
  public static final class Invalid extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Invalid(Error details) {
      super(details);
    }
  }

  /**
   * The access token is missing, wrong, expired or revoked, or the client trusts no node's
   * certificate.
   */
  public static final class Unauthenticated extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Unauthenticated(Error details) {
      super(details);
    }
  }

  /** The access token does not grant this. */
  public static final class Forbidden extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Forbidden(Error details) {
      super(details);
    }
  }

  /** The position has been trimmed. */
  public static final class Trimmed extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Trimmed(Error details) {
      super(details);
    }

    /** {@return the first readable position} */
    public long trimPoint() {
      return details().getValue();
    }
  }

  /** The position is beyond the tail. */
  public static final class PastTail extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private PastTail(Error details) {
      super(details);
    }

    /** {@return the log's tail} */
    public long tail() {
      return details().getValue();
    }
  }

  /** An operator has accepted the loss of the position. */
  public static final class Lost extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Lost(Error details) {
      super(details);
    }

    /** {@return the position at which the log goes on} */
    public long next() {
      return details().getValue();
    }
  }

  /** The log was restored without the entry last read. */
  public static final class Forked extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Forked(Error details) {
      super(details);
    }

    /** {@return the position before which the entries read are still the log's} */
    public long shared() {
      return details().getValue();
    }
  }

  /** The change would put entries at risk, as the message says, and was not confirmed. */
  public static final class Unconfirmed extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Unconfirmed(Error details) {
      super(details);
    }
  }

  /** A later swap took the place of this one. */
  public static final class Superseded extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private Superseded(Error details) {
      super(details);
    }
  }

  /** The log was never created, or has been deleted. */
  public static final class NoSuchLog extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private NoSuchLog(Error details) {
      super(details);
    }
  }

  /** The name is taken. */
  public static final class LogExists extends SwitchyardException {
    private static final long serialVersionUID = 1;

    private LogExists(Error details) {
      super(details);
    }
  }

  static SwitchyardException of(Error details) {
    return switch (details.getCode()) {
      case UNKNOWN -> new Unknown(details);
      case REFUSED -> new Refused(details);
      case WRONG_TAIL -> new WrongTail(details);
      case FENCED -> new Fenced(details);
      case STOPPED -> new Stopped(details);
      case ALREADY_LANDED -> new AlreadyLanded(details);
      case EXPIRED -> new Expired(details);
      case TOKEN_REUSED -> new TokenReused(details);
      case OUT_OF_SEQUENCE -> new OutOfSequence(details);
      case TOO_LARGE -> new TooLarge(details);
      case INVALID -> new Invalid(details);
      case UNAUTHENTICATED -> new Unauthenticated(details);
      case FORBIDDEN -> new Forbidden(details);
      case TRIMMED -> new Trimmed(details);
      case PAST_TAIL -> new PastTail(details);
      case LOST -> new Lost(details);
      case FORKED -> new Forked(details);
      case UNCONFIRMED -> new Unconfirmed(details);
      case SUPERSEDED -> new Superseded(details);
      case NO_SUCH_LOG -> new NoSuchLog(details);
      case LOG_EXISTS -> new LogExists(details);
      default -> new SwitchyardException(details);
    };
  }

  static SwitchyardException of(Code code, String message) {
    return of(Error.newBuilder().setCode(code).setMessage(message).build());
  }

  static SwitchyardException unknown(String message) {
    return of(Code.UNKNOWN, message);
  }

  static SwitchyardException tooOldForTags() {
    return of(
        Code.INVALID,
        "tags need cluster version 5: upgrade every node, and run 'switchyard upgrade confirm'");
  }

  /** Finds the error that a stage of a future has wrapped. */
  static SwitchyardException of(Throwable thrown) {
    Throwable cause =
        thrown instanceof CompletionException || thrown instanceof ExecutionException
            ? thrown.getCause()
            : thrown;
    return cause instanceof SwitchyardException error
        ? error
        : unknown(cause.toString()).causedBy(cause);
  }

  static SwitchyardException of(Status status, Metadata trailers) {
    for (Any detail : StatusProto.fromStatusAndTrailers(status, trailers).getDetailsList()) {
      if (detail.getTypeUrl().endsWith("/switchyard.v1.Error")) {
        try {
          return of(Error.parseFrom(detail.getValue()));
        } catch (InvalidProtocolBufferException malformed) {
          return of(malformed);
        }
      }
    }
    // This failure comes from gRPC itself or from a proxy, and most say nothing about what
    // happened.
    Code code =
        switch (status.getCode()) {
          case UNAUTHENTICATED -> Code.UNAUTHENTICATED;
          case PERMISSION_DENIED -> Code.FORBIDDEN;
          case UNIMPLEMENTED -> Code.INVALID;
          default -> Code.UNKNOWN;
        };
    Throwable cause = status.getCause();
    String message = Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
    return of(code, cause == null ? message : message + ": " + cause.getMessage()).causedBy(cause);
  }

  private SwitchyardException causedBy(Throwable cause) {
    initCause(cause);
    return this;
  }

  /** The same error, with the stack of the thread that is about to throw it. */
  SwitchyardException again() {
    SwitchyardException copy = of(details).causedBy(getCause());
    copy.byEarlierRun = byEarlierRun;
    return copy;
  }

  boolean isRetryable() {
    return code() == Code.UNKNOWN || code() == Code.REFUSED;
  }

  /**
   * As a batch's outcome, such an error says that the batch has used its token and stopped its
   * pipeline.
   */
  boolean isFailedCondition() {
    return code() == Code.WRONG_TAIL || code() == Code.FENCED || code() == Code.FORBIDDEN;
  }

  /** The error of the batches behind one that failed with this. */
  SwitchyardException toStopped() {
    var stopped =
        of(
            Code.STOPPED,
            "the batch was not appended, because an earlier one failed: " + getMessage());
    stopped.byEarlierRun = byEarlierRun;
    return stopped.causedBy(this);
  }

  /**
   * The error of a named writer that was turned away before it had learned what became of its
   * tokens.
   */
  SwitchyardException unlessByEarlierRun() {
    SwitchyardException copy = again();
    copy.byEarlierRun = true;
    return copy;
  }

  /** The error of a request that was sent, and that this keeps the client from following up. */
  SwitchyardException toUnknown() {
    return unknown("the outcome is unknown: " + getMessage()).causedBy(this);
  }
}
