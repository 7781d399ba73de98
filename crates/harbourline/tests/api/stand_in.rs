//! Stands in for a replica of `bank-a` that is of another release, or lags.

use std::convert::Infallible;

use client::Profile;
use prost::Message;
use prost::bytes::{Buf, BufMut, Bytes};
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::http;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Identity, Server, ServerTlsConfig};
use tonic::{Request, Response, Status, Streaming};

use crate::helpers::TestCluster;

/// `answer` gets the method's name and each encoded request. Returns a profile with the stand-in alone.
pub fn stand_in(
    test: &TestCluster,
    answer: impl Fn(&str, Bytes) -> Vec<u8> + Clone + Send + Sync + 'static,
) -> Profile {
    let read = |name| std::fs::read(test.dir().join("nodes/bank-a/keys").join(name)).unwrap();
    let tls = ServerTlsConfig::new().identity(Identity::from_pem(read("api.pem"), read("api.key")));
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let endpoints = vec![incoming.local_addr().unwrap().to_string()];
    let service = tower::service_fn(move |call: http::Request<tonic::body::Body>| {
        let (answer, path) = (answer.clone(), call.uri().path().to_owned());
        let each = tower::service_fn(move |requests: Request<Streaming<Bytes>>| {
            let (answer, method) = (answer.clone(), path.rsplit('/').next().unwrap().to_owned());
            let answers =
                futures::TryStreamExt::map_ok(requests.into_inner(), move |it| answer(&method, it));
            std::future::ready(Ok(Response::new(answers)))
        });
        async {
            Ok::<_, Infallible>(tonic::server::Grpc::new(Undecoded).streaming(each, call).await)
        }
    });
    tokio::spawn(Server::builder().tls_config(tls).unwrap().serve_with_incoming(service, incoming));
    Profile { endpoints, ..test.profile("bank-a") }
}

/// Makes the command line call the stand-in.
pub fn save_endpoint(test: &TestCluster, stand_in: &Profile) {
    let (file, real) = (test.dir().join("clients/bank-a.toml"), test.profile("bank-a"));
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(file, text.replace(&real.endpoints[0], &stand_in.endpoints[0])).unwrap();
}

/// The answer to one call of an exchange.
pub fn exchanged(request: Bytes, answer: api::v1::exchange_response::Answer) -> Vec<u8> {
    let number = api::v1::ExchangeRequest::decode(request).unwrap().number;
    api::v1::ExchangeResponse { number, answer: Some(answer), shedding: false }.encode_to_vec()
}

/// Leaves messages as bytes.
pub struct Undecoded;

impl Codec for Undecoded {
    type Encode = Vec<u8>;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Undecoded {
    type Item = Vec<u8>;
    type Error = Status;

    fn encode(&mut self, message: Vec<u8>, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.put_slice(&message);
        Ok(())
    }
}

impl Decoder for Undecoded {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}
