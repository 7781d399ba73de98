//! The connection to one replica of a participant.

use std::io;
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use api::v1::ledger_client::LedgerClient;
use hyper_util::rt::TokioIo;
use ledger::Problem;
use parking_lot::Mutex;
use tokio::time::Instant;
use tonic::Request;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

use crate::cached::Cached;
use crate::exchange::{Exchange, Lane};
use crate::problems;

/// Several large updates may be on their way to one reader.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// So large that streams whose readers have fallen behind cannot starve the other calls.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

/// Calls that find no connection meanwhile share one dial. Otherwise the thousands of retries a
/// second that a dead node causes would each make a socket.
const LEAST_TIME_BETWEEN_DIALS: Duration = Duration::from_millis(10);

pub(crate) const MAX_CONNECTIONS: usize = 8;

pub(crate) struct Replica {
    address: Arc<str>,
    endpoint: Arc<Endpoint>,
    patience: Duration,
    /// The first serves every call that is not on an exchange. The others are dialled only if they are wanted.
    connections: [Cached<Arc<Connection>>; MAX_CONNECTIONS],
    next_dial_at: Arc<Mutex<Instant>>,
    /// Some call has come here since the client last [hung up](Self::hang_up).
    is_used: AtomicBool,
}

pub(crate) struct Connection {
    channel: Channel,
    /// A second handle on the channel's.
    socket: TcpStream,
    exchanges: [Mutex<Option<Arc<Exchange>>>; 2],
}

impl Connection {
    pub fn stub(&self) -> LedgerClient<Channel> {
        LedgerClient::new(self.channel.clone()).max_decoding_message_size(api::MAX_RESPONSE_BYTES)
    }

    /// Opened when it is first wanted, and again if the node has refused or ended it.
    pub fn exchange(&self, lane: Lane, authorized: impl FnOnce() -> Request<()>) -> Arc<Exchange> {
        let mut exchange = self.exchanges[lane as usize].lock();
        exchange.take_if(|exchange| exchange.has_ended());
        exchange
            .get_or_insert_with(|| Arc::new(Exchange::open(self.channel.clone(), authorized())))
            .clone()
    }
}

impl Replica {
    /// A node that leaves a handshake or a ping unanswered for `patience` counts as unreachable.
    /// So does one whose certificate lacks `server_name`.
    pub fn new(
        address: &str,
        authority: &[u8],
        server_name: &str,
        patience: Duration,
    ) -> Result<Self, Problem> {
        let address = address.strip_prefix("https://").unwrap_or(address);
        let has_port =
            address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        let endpoint =
            Endpoint::from_shared(format!("https://{address}")).ok().filter(|_| has_port);
        let tls = ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(authority))
            .domain_name(server_name);
        let endpoint = endpoint
            .ok_or_else(|| problems::bad_profile(format!("`{address}` is not HOST:PORT")))?
            .tls_config(tls)
            .map_err(|error| problems::bad_profile(problems::root_cause(&error)))?
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .http2_keep_alive_interval(patience / 2)
            .keep_alive_timeout(patience);
        let (connections, next_dial_at) =
            (Default::default(), Arc::new(Mutex::new(Instant::now())));
        Ok(Self {
            address: address.into(),
            endpoint: Arc::new(endpoint),
            patience,
            connections,
            next_dial_at,
            is_used: false.into(),
        })
    }

    pub async fn connection(&self, slot: usize) -> Result<Arc<Connection>, Problem> {
        let connection = self.connect(slot).await;
        self.is_used.store(true, Relaxed);
        connection
    }

    /// For what nobody waits for, and so need not be repeated elsewhere.
    pub async fn spare_connection(&self) -> Result<Arc<Connection>, Problem> {
        self.connect(0).await
    }

    async fn connect(&self, slot: usize) -> Result<Arc<Connection>, Problem> {
        if let Some(connection) = self.connections[slot].get() {
            return Ok(connection);
        }
        let (address, endpoint) = (self.address.clone(), self.endpoint.clone());
        let (patience, next_dial_at) = (self.patience, self.next_dial_at.clone());
        let dialling = async move {
            let dial_at = *next_dial_at.lock();
            if dial_at > Instant::now() {
                tokio::time::sleep_until(dial_at).await;
            }
            *next_dial_at.lock() = Instant::now() + LEAST_TIME_BETWEEN_DIALS;
            let dialled = tokio::time::timeout(patience, dial(&address, &endpoint)).await;
            let dialled = dialled.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
            dialled.map_err(|error| problems::cannot_dial(&address, &error))
        };
        Box::pin(self.connections[slot].refresh(dialling)).await
    }

    /// Breaks every call and stream that is open here.
    pub fn hang_up(&self) {
        if self.is_used.swap(false, Relaxed) {
            for connection in self.connections.iter().filter_map(Cached::get) {
                self.discard(&connection);
                // It fails only if the connection has broken already.
                let _ = connection.socket.shutdown(Shutdown::Both);
            }
        }
    }

    /// Makes the next call dial again, unless another call has done so already.
    pub fn discard(&self, broken: &Arc<Connection>) {
        self.connections.iter().for_each(|it| it.forget_if(|current| Arc::ptr_eq(current, broken)));
    }
}

async fn dial(address: &str, endpoint: &Endpoint) -> io::Result<Arc<Connection>> {
    let socket = dial::connect(address).await?.into_std()?;
    socket.set_nodelay(true)?;
    // Left to itself, a channel dials again for each queued call in turn. This one has a single
    // socket, so that when it breaks, all of its calls hear of it at once.
    let mut own = Some(TokioIo::new(tokio::net::TcpStream::from_std(socket.try_clone()?)?));
    let connector = tower::service_fn(move |_| {
        std::future::ready(own.take().ok_or(io::Error::from(io::ErrorKind::ConnectionReset)))
    });
    let channel = endpoint.connect_with_connector(connector).await.map_err(io::Error::other)?;
    Ok(Arc::new(Connection { channel, socket, exchanges: Default::default() }))
}
