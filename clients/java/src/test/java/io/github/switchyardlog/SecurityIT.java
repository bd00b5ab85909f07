package io.github.switchyardlog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.switchyardlog.v1.AccessGrpc;
import io.github.switchyardlog.v1.CreateAccessTokenRequest;
import io.github.switchyardlog.v1.CreateAccessTokenResponse;
import io.github.switchyardlog.v1.RevokeAccessTokenRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityIT {
  @Test
  void accessTokensOpenWhatTheyGrantAndCanBeReplaced(@TempDir Path dir)
      throws IOException, InterruptedException {
    try (var cluster = new Cluster(dir, "--secure");
        Client admin =
            trusting(cluster)
                .accessTokenFile(Path.of(cluster.fields("access_token_file").get(0)))
                .build()) {
      admin.createLog("orders");
      // The last of these trusts only the JVM's authorities.
      for (Client.Builder builder :
          List.of(
              trusting(cluster),
              trusting(cluster).accessToken("wrong"),
              cluster.client().accessToken(token(admin, "append:orders").getText()))) {
        try (Client client = builder.build()) {
          Log log = client.log("orders");
          assertThrows(SwitchyardException.Unauthenticated.class, log::tail);
          assertThrows(SwitchyardException.Unauthenticated.class, log.read(Read.all())::next);
          assertFalse(
              assertThrows(
                      SwitchyardException.Unauthenticated.class, () -> log.append(Batch.of("x")))
                  .mayHaveLanded());
          // It has not learned whether an earlier run landed the batch.
          Writer replaying = log.writer(WriterOptions.named("importer", 0));
          assertTrue(
              assertThrows(
                      SwitchyardException.Unauthenticated.class,
                      () -> replaying.append(Batch.of("x")))
                  .mayHaveLanded());
        }
      }
      try (Client auditor =
          trusting(cluster).accessToken(token(admin, "read:orders").getText()).build()) {
        assertThrows(
            SwitchyardException.Forbidden.class, () -> auditor.log("orders").append(Batch.of("x")));
        assertEquals(List.of(), Cluster.texts(auditor.log("orders"), Read.all()));
      }

      CreateAccessTokenResponse old = token(admin, "read:orders", "append:orders");
      Path file = Files.writeString(dir.resolve("billing.token"), old.getText());
      try (Client client = trusting(cluster).accessTokenFile(file).build();
          Reader follower = client.log("orders").read(Read.all().follow())) {
        assertEquals(0, client.log("orders").append(Batch.of("old")));
        assertEquals("old", follower.next().text());
        Files.writeString(file, token(admin, "read:orders", "append:orders").getText());
        Thread.sleep(1000); // The client's documents ask for this second.
        admin.call(
            AccessGrpc.getRevokeAccessTokenMethod(),
            RevokeAccessTokenRequest.newBuilder().setId(old.getAccessToken().getId()).build());
        assertEquals(1, client.log("orders").append(Batch.of("new")));
        assertEquals("new", follower.next().text());
      }
    }
  }

  private static Client.Builder trusting(Cluster cluster) {
    return cluster.client().caFile(Path.of(cluster.fields("ca").get(0)));
  }

  private static CreateAccessTokenResponse token(Client admin, String... grants)
      throws InterruptedException {
    var request =
        CreateAccessTokenRequest.newBuilder().setPrincipal("billing").addAllGrants(List.of(grants));
    return admin.call(AccessGrpc.getCreateAccessTokenMethod(), request.build());
  }
}
