use std::{fs, time::Duration};

use switchyard_client::{
    Client,
    ErrorKind::*,
    Read, WriterOptions,
    api::{CreateAccessTokenRequest, RevokeAccessTokenRequest, access_client::AccessClient},
    rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider},
};
use switchyard_rigs::Cluster;

use crate::{failure, text};

#[tokio::test]
async fn access_tokens_open_what_they_grant_and_can_be_replaced() {
    let cluster = Cluster::start(&["--secure"]);
    let as_admin = || cluster.client_at("n1").access_token_file(cluster.file("access_token_file"));
    let admin: Client = as_admin().build().unwrap();
    admin.create_log("orders").await.unwrap();
    let token = async |grants: &[&str]| {
        let grants = grants.iter().map(|&grant| grant.into()).collect();
        let request = &CreateAccessTokenRequest { principal: "billing".into(), grants, ..Default::default() };
        admin.call(|node| async { AccessClient::new(node).create_access_token(request.clone()).await }).await.unwrap()
    };

    let tls = ClientConfig::builder_with_provider(default_provider().into()).with_safe_default_protocol_versions();
    let trusting_nobody = tls.unwrap().with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    for builder in [cluster.client_at("n1"), as_admin().access_token("wrong"), as_admin().tls(trusting_nobody)] {
        let log = builder.build().unwrap().log("orders");
        assert_eq!(failure(log.tail().await), Unauthenticated);
        assert_eq!(failure(log.append("forged").await), Unauthenticated);
        // It has not learned whether an earlier run landed the batch.
        let replaying = log.writer_with(WriterOptions::default().named("importer", 0));
        for kind in [Unauthenticated, Stopped] {
            let error = replaying.append("forged").await.unwrap_err();
            assert_eq!((error.kind(), error.may_have_landed()), (kind, true));
        }
        assert_eq!(failure(text(&log, Read::all()).await), Unauthenticated);
    }
    let auditor = as_admin().access_token(token(&["read:orders"]).await.text).build().unwrap();
    assert_eq!(failure(auditor.log("orders").append("forged").await), Forbidden);
    assert_eq!(failure(auditor.create_log("mine").await), Forbidden);
    assert_eq!(text(&auditor.log("orders"), Read::all()).await.unwrap(), "");

    let (file, grants) = (cluster.dir.path().join("billing.token"), ["read:orders", "append:orders"]);
    let old = token(&grants).await;
    fs::write(&file, old.text).unwrap();
    let log = as_admin().access_token_file(&file).build().unwrap().log("orders");
    let mut follower = log.read(Read::all().follow());
    assert_eq!(log.append("old").await, Ok(0));
    assert_eq!(follower.next().await.unwrap().unwrap().data, "old");
    fs::write(&file, token(&grants).await.text).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await; // The client's documents ask for this second.
    let revoke = &RevokeAccessTokenRequest { id: old.access_token.unwrap().id };
    admin.call(|node| async { AccessClient::new(node).revoke_access_token(revoke.clone()).await }).await.unwrap();
    assert_eq!(log.append("new").await, Ok(1));
    assert_eq!(follower.next().await.unwrap().unwrap().data, "new");
}
