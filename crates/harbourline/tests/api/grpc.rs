//! What generic gRPC tools expect of a server.

use std::time::Duration;

use api::v1;
use futures::future::join_all;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;

use crate::helpers::*;

const SERVICE: &str = "harbourline.v1.Ledger";

async fn reports(raw: &Raw, wanted: ServingStatus) {
    for service in ["", SERVICE] {
        eventually(wanted.as_str_name(), async || {
            let request = HealthCheckRequest { service: service.into() };
            let answer = HealthClient::new(raw.channel.clone()).check(request).await;
            (answer.unwrap().into_inner().status() == wanted).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn health_says_whether_the_node_can_serve() {
    let test = TestCluster::start().await;
    let raw = Raw::connect(test.profile("bank-a")).await;
    reports(&raw, ServingStatus::Serving).await;
    for sequencer in test.cluster().nodes_with(cluster::Role::Sequencer) {
        test.nodes.kill(&sequencer.name).unwrap();
    }
    reports(&raw, ServingStatus::NotServing).await;
}

#[tokio::test]
async fn reflection_describes_the_api() {
    let test = TestCluster::start().await;
    let raw = Raw::connect(test.profile("bank-a")).await;
    let ask = async |question| {
        let request =
            ServerReflectionRequest { host: String::new(), message_request: Some(question) };
        let mut client = ServerReflectionClient::new(raw.channel.clone());
        let answers = client.server_reflection_info(futures::stream::iter([request])).await;
        answers.unwrap().into_inner().message().await.unwrap().unwrap().message_response.unwrap()
    };
    let services = ask(MessageRequest::ListServices(String::new())).await;
    assert!(matches!(services, MessageResponse::ListServicesResponse(list)
        if list.service.iter().any(|service| service.name == SERVICE)));
    let definition = ask(MessageRequest::FileContainingSymbol(format!("{SERVICE}.Submit"))).await;
    assert!(matches!(definition, MessageResponse::FileDescriptorResponse(_)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_burst_of_small_calls_is_not_taken_for_an_attack() {
    let test = TestCluster::start().await;
    // Without the library, which would dial again and hide that the node had hung up.
    let raw = Raw::connect(test.profile("bank-a")).await;
    let mut callers = tokio::task::JoinSet::new();
    for _ in 0..10_000 {
        let requests = [(); 4].map(|()| raw.request(api::v1::GetOffsetRequest::default()));
        let mut stub = raw.stub();
        callers.spawn(async move {
            for request in requests {
                stub.get_offset(request).await?;
            }
            Ok::<_, tonic::Status>(())
        });
    }
    in_time(callers.join_all()).await.into_iter().collect::<Result<(), _>>().unwrap();
}

/// Bug 5088.
#[tokio::test(flavor = "multi_thread")]
async fn calls_that_are_given_up_during_a_stall_end_no_other_on_their_connection() {
    let test = TestCluster::start().await;
    let raw = Raw::connect(test.profile("bank-a")).await;
    let follow = v1::FollowUpdatesRequest { party: "bank-a".into(), ..Default::default() };
    let mut stream = raw.stub().follow_updates(raw.request(follow)).await.unwrap().into_inner();
    let ask = async || raw.stub().get_offset(raw.request(v1::GetOffsetRequest::default())).await;

    test.nodes.pause("bank-a").unwrap();
    let given_up = (0..200).map(|_| tokio::time::timeout(Duration::from_millis(500), ask()));
    assert!(join_all(given_up).await.iter().all(Result::is_err));
    let later = ask();
    test.nodes.resume("bank-a").unwrap();

    let resumed_at = in_time(later).await.unwrap().into_inner().offset;
    while in_time(stream.message()).await.unwrap().unwrap().offset <= resumed_at {}
}
