//! The leader's ends of the trunks. Each member's connection in one is a *tunnel*, which the rest of the replica
//! takes for an ordinary connection.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::trunk::{
    BUNDLE_WEIGHT, Bundle, DEAD_AFTER, HEARTBEAT, Item, Trunk, TrunkAction, TrunkEvent,
};
use crate::Output;
use crate::replica::delivery::connections::{ConnectionId, Connections};

/// No shell counts so far.
const FIRST_TUNNEL: u64 = 1 << 62;
/// It then sends the front nothing either, so that its members look elsewhere.
const UNHEARD_AFTER: Duration = Duration::from_millis(400);

pub fn is_tunnel(connection: ConnectionId) -> bool {
    (FIRST_TUNNEL..2 * FIRST_TUNNEL).contains(&connection.0)
}

#[derive(Default)]
struct End {
    /// That in which it has been used. Until then it is a [spare](super::spares).
    term: Option<u64>,
    heard_at: Duration,
    sent_at: Duration,
    /// By the front's name for each.
    tunnels: BTreeMap<ConnectionId, ConnectionId>,
    taken: u64,
    acknowledged: u64,
    /// For the next bundle.
    items: Vec<(ConnectionId, Item)>,
}

impl End {
    fn is_outdated(&self, leading: Option<u64>) -> bool {
        self.term.is_some() && self.term != leading
    }
}

#[derive(Default)]
pub struct Tunnels {
    /// At most one for each front.
    ends: BTreeMap<Trunk, End>,
    /// Where each leads. Never iterated.
    far_ends: FxHashMap<ConnectionId, (Trunk, ConnectionId)>,
    count: u64,
}

impl Tunnels {
    /// Returns what the members have sent. `term` is that in which this replica leads.
    pub(super) fn hear(
        &mut self,
        now: Duration,
        term: Option<u64>,
        trunk: Trunk,
        event: TrunkEvent,
        connections: &mut Connections,
    ) -> Vec<(ConnectionId, Item)> {
        match (event, self.ends.get_mut(&trunk).filter(|it| !it.is_outdated(term))) {
            (TrunkEvent::Opened, _) => {
                self.close_where(|it, _| it.front == trunk.front, connections);
                self.ends.insert(trunk, End { heard_at: now, ..End::default() });
            }
            (TrunkEvent::Bundle(Bundle { through, items }), Some(end))
                if term.is_some() || items.is_empty() =>
            {
                (end.term, end.heard_at, end.taken) = (term, now, end.taken.max(through));
                return items;
            }
            (TrunkEvent::Receiving, Some(end)) => end.heard_at = now,
            _ => self.close(trunk, connections),
        }
        Vec::new()
    }

    pub(super) fn open(&mut self, trunk: Trunk, far: ConnectionId) -> ConnectionId {
        self.count += 1;
        let tunnel = ConnectionId(FIRST_TUNNEL + self.count);
        self.ends.entry(trunk).and_modify(|end| _ = end.tunnels.insert(far, tunnel));
        self.far_ends.insert(tunnel, (trunk, far));
        tunnel
    }

    pub(super) fn connection(&self, trunk: Trunk, far: ConnectionId) -> Option<ConnectionId> {
        self.ends.get(&trunk)?.tunnels.get(&far).copied()
    }

    pub(super) fn close_stale(
        &mut self,
        now: Duration,
        term: Option<u64>,
        retired: Option<u8>,
        connections: &mut Connections,
    ) {
        let is_stale = |trunk: &Trunk, end: &End| {
            end.is_outdated(term)
                || Some(trunk.front) == retired
                || now >= end.heard_at + DEAD_AFTER
        };
        self.close_where(is_stale, connections);
    }

    /// Their members are sent no last word, since each front keeps its own for the next leader.
    pub fn close_all(&mut self, connections: &mut Connections) {
        self.close_where(|_, end| end.term.is_some(), connections);
    }

    fn close_where(
        &mut self,
        is_meant: impl Fn(&Trunk, &End) -> bool,
        connections: &mut Connections,
    ) {
        let meant = self.ends.iter().filter(|(trunk, end)| is_meant(trunk, end));
        Vec::from_iter(meant.map(|(trunk, _)| *trunk))
            .into_iter()
            .for_each(|it| self.close(it, connections));
    }

    pub(super) fn close(&mut self, trunk: Trunk, connections: &mut Connections) {
        for tunnel in self.ends.remove(&trunk).into_iter().flat_map(|end| end.tunnels.into_values())
        {
            self.far_ends.remove(&tunnel);
            connections.close(tunnel);
        }
        connections.outputs.push(Output::Trunk(trunk, TrunkAction::Close));
    }

    /// Puts bundles in the place of all that is for tunnels.
    pub(super) fn bundle_up(&mut self, now: Duration, is_moving: bool, outputs: &mut Vec<Output>) {
        let is_for_tunnel = |it: &mut Output| matches!(it, Output::Reply { connection, .. } | Output::Close(connection) if is_tunnel(*connection));
        for output in outputs.extract_if(.., is_for_tunnel) {
            let (far_end, item) = match output {
                Output::Reply { connection, reply, .. } => {
                    (self.far_ends.get(&connection).copied(), Item::Reply(reply))
                }
                Output::Close(connection) => (self.far_ends.remove(&connection), Item::Close),
                _ => continue,
            };
            if let Some((trunk, far)) = far_end
                && let Some(end) = self.ends.get_mut(&trunk)
            {
                if let Item::Close = item {
                    end.tunnels.remove(&far);
                }
                end.items.push((far, item));
            }
        }
        for (trunk, end) in self.ends.iter_mut().filter(|(_, end)| end.term.is_some()) {
            let is_due =
                now >= end.sent_at + HEARTBEAT || end.taken >= end.acknowledged + BUNDLE_WEIGHT;
            if now < end.heard_at + UNHEARD_AFTER && (!end.items.is_empty() || is_moving && is_due)
            {
                (end.sent_at, end.acknowledged) = (now, end.taken);
                let bundle = Bundle { through: end.taken, items: std::mem::take(&mut end.items) };
                outputs.push(Output::Trunk(*trunk, TrunkAction::Send(bundle)));
            }
        }
    }
}
