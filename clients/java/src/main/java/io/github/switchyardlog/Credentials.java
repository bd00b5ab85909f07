package io.github.switchyardlog;

import static io.github.switchyardlog.Loop.SECOND;
import static io.github.switchyardlog.Loop.now;

import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.TrustManager;

/** Whom a client trusts, and who it says it is. */
final class Credentials {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final long REREAD_AFTER = SECOND;

  /** It is null if the client speaks in the clear. */
  final SslContext tls;

  private final Path tokenFile;
  private String header;
  private long lastRead = now();

  /** Each argument may be null. An access token is never sent in the clear. */
  Credentials(Path caFile, TrustManager trust, String token, Path tokenFile) {
    this.tokenFile = tokenFile;
    header = tokenFile != null ? read(tokenFile) : token != null ? header(token, "") : null;
    tls = caFile != null || trust != null || header != null ? trusting(caFile, trust) : null;
  }

  Metadata headers() {
    if (tokenFile != null && now() - lastRead >= REREAD_AFTER) {
      try {
        header = read(tokenFile);
        lastRead = now();
      } catch (IllegalArgumentException unreadable) {
        // The file is probably being replaced, and the next call reads it again.
      }
    }
    var headers = new Metadata();
    if (header != null) {
      headers.put(AUTHORIZATION, header);
    }
    return headers;
  }

  private static SslContext trusting(Path caFile, TrustManager trust) {
    try {
      var builder = GrpcSslContexts.forClient();
      if (trust != null) {
        builder.trustManager(trust);
      } else if (caFile != null) {
        builder.trustManager(new ByteArrayInputStream(Files.readAllBytes(caFile)));
      }
      return builder.build();
    } catch (IOException | IllegalArgumentException e) {
      String source = caFile == null ? "the trust store" : caFile.toString();
      throw new IllegalArgumentException(
          "cannot read an authority's certificate, such as the cluster's ca.crt, from "
              + source
              + ": "
              + e,
          e);
    }
  }

  private static String read(Path file) {
    try {
      return header(Files.readString(file), file + ": ");
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
    }
  }

  private static String header(String token, String place) {
    if (!token.strip().matches("[ -~]+")) {
      throw new IllegalArgumentException(place + "an access token must be one line of ASCII text");
    }
    return "Bearer " + token.strip();
  }
}
