//! All that nodes say to each other, with TLS taken off by a relay that holds both ends' key files.
//!
//! Whatever a leg says is encrypted again inside, so no canary may be here, whoever receives it.

use std::io;
use std::sync::Arc;

use base::NodeError;
use cluster::{Cluster, Node, NodeFile, Role, RoleConfig};
use commit::codec::{Malformed, decode, require};
use commit::{BlindTree, Keyring, Message, Vote};
use envelope::PublicKeys;
use parking_lot::RwLock;
use shell::TlsFiles;
use shell::tls::{Connection, Tls};
use stream::wire::Reply;
use stream::{Amendment, Delivery, MemberId};
use tokio::net::TcpStream;

use super::{Auditor, NOBODY, Source, examine};
use crate::driver::ReplayError;

/// Stands in for one node, towards whoever is at the other end of a connection.
#[derive(Clone)]
pub struct Wiretap {
    auditor: Auditor,
    node: Arc<Node>,
    tls: Tls,
    mediator: Option<Arc<MediatorKeys>>,
}

const NO_OBJECT_SERVER: &str =
    "only the driver's own cluster is tapped, and it has no object server";

struct MediatorKeys {
    keyring: RwLock<Keyring>,
    governance: PublicKeys,
}

impl Wiretap {
    pub fn new(auditor: &Auditor, cluster: &Cluster, node: &Node) -> Result<Self, ReplayError> {
        let folder = cluster.node_dir(&node.name);
        let unusable = |error: NodeError| ReplayError::new(error.code, error.message);
        let (files, mediator) = match NodeFile::load(&cluster.node_file(&node.name))?.role {
            RoleConfig::Sequencer(config) => (config.tls, None),
            RoleConfig::Participant(config) => (config.tls, None),
            RoleConfig::Objects(_) => unreachable!("{NO_OBJECT_SERVER}"),
            RoleConfig::Mediator(config) => {
                let keys = link::read_keys(&folder.join(config.seed)).map_err(unusable)?;
                let keyring = RwLock::new(Keyring::new(MemberId::MEDIATOR, keys));
                (
                    config.tls,
                    Some(Arc::new(MediatorKeys { keyring, governance: config.governance })),
                )
            }
        };
        let [authority, certificate, key] =
            [files.authority, files.certificate, files.key].map(|path| folder.join(path));
        let tls = Tls::load(&TlsFiles { authority, certificate, key }).map_err(unusable)?;
        Ok(Self { auditor: auditor.clone(), node: Arc::new(node.clone()), tls, mediator })
    }

    /// Calls `callee` as this node, and answers this node's `socket` as `callee`.
    pub async fn intercept(
        &self,
        socket: TcpStream,
        callee: &Self,
        address: &str,
    ) -> io::Result<[Connection; 2]> {
        // In this order, a callee that is frozen still holds up the caller's handshake.
        let onward = self.tls.connect(address, callee.tls.identity()).await?;
        let (caller, back) = callee.tls.accept(socket).await?;
        if caller != self.tls.identity() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok([back, onward])
    }

    /// For what this node receives on one connection.
    pub fn listener(&self) -> Listener {
        Listener { tap: self.clone(), unsearched: Vec::new() }
    }

    fn search(&self, bytes: Vec<u8>) {
        let source = match self.node.role {
            Role::Sequencer => Source::ToSequencers,
            Role::Mediator => Source::ToMediators,
            Role::Participant => Source::ToParticipants,
            Role::Objects => unreachable!("{NO_OBJECT_SERVER}"),
        };
        self.auditor.public(source, format!("what {} received", self.node.name), bytes);
    }

    /// Leaves the cryptography to the searchers. Done here, it would hold the mediator's stream back.
    fn search_opened(&self, keys: &Arc<MediatorKeys>, frame: &[u8]) {
        let place = format!("what {} can decrypt", self.node.name);
        let deliveries = match decode(frame) {
            Ok(Reply::Batch { batch, .. }) if !batch.deliveries.is_empty() => batch.deliveries,
            Ok(_) => return,
            Err(error) => return self.auditor.could_not_search(place, error),
        };
        deliveries.iter().for_each(|delivery| keys.learn_roster(delivery));
        let keys = keys.clone();
        self.auditor.hand_in(move |search, tally| {
            let mut plaintexts = Vec::new();
            for delivery in deliveries {
                match keys.open(&delivery) {
                    Ok(plaintext) => plaintexts.extend(plaintext),
                    // It might be a view, which the mediator could open if it cared to.
                    Err(_) => {
                        tally.lock().could_not_search(&place, &format!("{delivery:?} is unknown"))
                    }
                }
            }
            examine(search, Source::OpenedByMediators, NOBODY, &place, &plaintexts);
        });
    }
}

impl MediatorKeys {
    fn learn_roster(&self, delivery: &Delivery) {
        if delivery.sender != MemberId::GOVERNANCE {
            return;
        }
        let mut keyring = self.keyring.write();
        if let Ok(Some(amended)) = keyring.roster().amended(delivery, &self.governance)
            && let Ok(next) = keyring.with_roster(amended.roster)
        {
            *keyring = next;
        }
    }

    /// The plaintext as it is, and not as decoded, so that padding hides nothing.
    fn open(&self, delivery: &Delivery) -> Result<Vec<u8>, Malformed> {
        // The mediator has no key to anything in a change to the registry, and no part of its own.
        let is_of_registry = Amendment::decode(&delivery.common).is_some()
            || stream::LastResumption::of(delivery).is_some();
        if delivery.part.is_empty() && is_of_registry {
            return Ok(Vec::new());
        }
        match decode(&delivery.common)? {
            Message::Request => BlindTree::decrypt(delivery, &self.keyring.read()),
            Message::Vote => Vote::decrypt(delivery, &self.keyring.read()),
            _ => require(delivery.part.is_empty()).map(|()| Vec::new()),
        }
    }
}

/// Searches whole frames, so that no memo is missed for having arrived in two reads.
pub struct Listener {
    tap: Wiretap,
    unsearched: Vec<u8>,
}

impl Listener {
    pub fn hear(&mut self, bytes: &[u8]) {
        self.unsearched.extend_from_slice(bytes);
        let mut rest = &self.unsearched[..];
        while let Some((length, body)) = rest.split_first_chunk()
            && let Some((frame, after)) =
                body.split_at_checked(u32::from_le_bytes(*length) as usize)
        {
            self.tap.mediator.iter().for_each(|keys| self.tap.search_opened(keys, frame));
            rest = after;
        }
        let whole_bytes = self.unsearched.len() - rest.len();
        if whole_bytes > 0 {
            self.tap.search(self.unsearched.drain(..whole_bytes).collect());
        }
    }
}

/// Half a frame has been received too.
impl Drop for Listener {
    fn drop(&mut self) {
        self.tap.search(std::mem::take(&mut self.unsearched));
    }
}
