//! The network. A member's connection behaves like TCP, and so does a front's trunk: it keeps order, stalls while its path is
//! cut, and may break. Between replicas, a message may also be lost, repeated or overtaken.

use std::collections::VecDeque;
use std::time::Duration;

use commit::codec::with_encoded;
use sequencer::{Bundle, ConnectionId, PeerMessage, Trunk};
use stream::MemberId;
use stream::wire::{Reply, Request};

use crate::consortium::certificate;
use crate::dice::millis;
use crate::environment::Environment;
use crate::schedule::{Event, Life, ProcessId, State, Step};
use crate::tally::Group;

const RETRANSMIT: Duration = millis(200);
const LONGEST_DELAY: Duration = millis(3_000);
/// The most that gets through a link which drops large packets.
const SMALL_PACKET_BYTES: usize = 1_200;
const BAD_WEATHER_PERCENT: u32 = 20;

pub enum Packet {
    /// With the identity in the caller's certificate.
    Open(MemberId, base::Fingerprint),
    Request(Request),
    Reply(Reply, usize),
    /// Replies of this much weight have arrived.
    Acknowledge(usize),
    /// The front has the member's end.
    OpenTrunk(Trunk),
    Bundle(Bundle),
    Close,
}

impl Packet {
    fn is_large(&self) -> bool {
        let bytes = match self {
            Self::Request(request) => with_encoded(request, <[u8]>::len),
            Self::Reply(reply, _) => with_encoded(reply, <[u8]>::len),
            Self::Bundle(bundle) => with_encoded(bundle, <[u8]>::len),
            Self::Open(..) | Self::OpenTrunk(_) | Self::Acknowledge(_) | Self::Close => 0,
        };
        bytes > SMALL_PACKET_BYTES
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Member = 0,
    Replica = 1,
}

impl End {
    fn other(self) -> Self {
        if self == Self::Member { Self::Replica } else { Self::Member }
    }
}

struct Socket {
    process: ProcessId,
    /// `None` until it has been accepted.
    life: Option<Life>,
    has_hung_up: bool,
    /// On their way to this socket, each with the earliest time at which it can arrive.
    inbound: VecDeque<(Duration, Packet)>,
    is_scheduled: bool,
}

pub struct Network {
    /// By [`ConnectionId`], then by [`End`].
    connections: Vec<[Socket; 2]>,
    /// By sender, then by receiver.
    cut_until: Vec<Vec<Duration>>,
    /// The same for paths that keep what is sent on them, and deliver it all when they open.
    jammed_until: Vec<Vec<Duration>>,
    /// The same for paths that lose every large packet.
    narrow_until: Vec<Vec<Duration>>,
    /// By process, a replica whose old machine it reaches in place of the new one, and until when.
    misrouted: Vec<(ProcessId, Duration)>,
    /// By sender, how late all that it sends is, and until when.
    slow: Vec<(Duration, Duration)>,
    pub bad_weather_until: Duration,
}

impl Network {
    pub fn new(process_count: usize) -> Self {
        let cut_until = vec![vec![Duration::ZERO; process_count]; process_count];
        let jammed_until = cut_until.clone();
        let slow = vec![Default::default(); process_count];
        Self {
            connections: Vec::new(),
            narrow_until: cut_until.clone(),
            misrouted: vec![Default::default(); process_count],
            cut_until,
            jammed_until,
            slow,
            bad_weather_until: Duration::ZERO,
        }
    }

    pub fn cut(&mut self, from: ProcessId, to: ProcessId, until: Duration) {
        self.cut_until[from][to] = until.max(self.cut_until[from][to]);
    }

    pub fn jam(&mut self, from: ProcessId, to: ProcessId, until: Duration) {
        self.jammed_until[from][to] = until.max(self.jammed_until[from][to]);
    }

    pub fn narrow(&mut self, from: ProcessId, to: ProcessId, until: Duration) {
        self.narrow_until[from][to] = until.max(self.narrow_until[from][to]);
    }

    pub fn misroute(&mut self, from: ProcessId, replica: ProcessId, until: Duration) {
        self.misrouted[from] = (replica, until);
    }

    /// A life keeps its connections when it becomes that of another process.
    pub fn transplant(&mut self, before: Life, after: Life) {
        for socket in self.connections.iter_mut().flatten().filter(|it| it.life == Some(before)) {
            (socket.process, socket.life) = (after.process, Some(after));
        }
    }

    pub fn slow_down(&mut self, from: ProcessId, delay: Duration, until: Duration) {
        self.slow[from] = (delay, until.max(self.slow[from].1));
    }

    fn socket(&mut self, connection: ConnectionId, end: End) -> &mut Socket {
        &mut self.connections[connection.0 as usize][end as usize]
    }

    /// The sockets that this life has open.
    fn sockets_of(&self, life: Life) -> Vec<(ConnectionId, End)> {
        let connections = (0..).map(ConnectionId).zip(&self.connections);
        let ends = connections.flat_map(|(id, sockets)| {
            [End::Member, End::Replica].map(|end| (id, end, &sockets[end as usize]))
        });
        let open = ends.filter(|(_, _, socket)| socket.life == Some(life) && !socket.has_hung_up);
        open.map(|(id, end, _)| (id, end)).collect()
    }
}

impl Environment<'_> {
    fn is_cut(&self, from: ProcessId, to: ProcessId) -> bool {
        self.now() < self.network.cut_until[from][to]
    }

    fn is_narrow(&self, from: ProcessId, to: ProcessId) -> bool {
        self.now() < self.network.narrow_until[from][to]
    }

    /// The process that answers when `from` calls this replica.
    fn route(&self, from: ProcessId, replica: u8) -> ProcessId {
        let (moved, until) = self.network.misrouted[from];
        let is_misrouted = moved == usize::from(replica) && self.now() < until;
        if is_misrouted { self.scenario.old_machine() } else { replica.into() }
    }

    fn travel_time(&mut self, from: ProcessId) -> Duration {
        let (delay, until) = self.network.slow[from];
        self.jitter(self.scenario.network_delay) + delay * u32::from(self.now() < until)
    }

    fn has_mishap(&mut self) -> bool {
        let is_bad_weather = self.now() < self.network.bad_weather_until;
        let percent =
            if is_bad_weather { BAD_WEATHER_PERCENT } else { self.scenario.noise_percent };
        percent > 0 && !self.is_calm() && self.dice.chance(percent)
    }

    pub fn send_datagram(
        &mut self,
        (from, replica): (ProcessId, u8),
        to: u8,
        message: PeerMessage,
    ) {
        let to = self.route(from, to);
        if self.is_narrow(from, to) && with_encoded(&message, <[u8]>::len) > SMALL_PACKET_BYTES {
            return self.tally.count(Group::Faults, "message lost for its size");
        }
        let jam = self.network.jammed_until[from][to].saturating_sub(self.now());
        let mut delay = jam + self.travel_time(from);
        if self.has_mishap() {
            let late = delay + self.dice.span(self.scenario.network_delay, LONGEST_DELAY);
            let mishap = match self.dice.below(3) {
                0 => return self.tally.count(Group::Faults, "message lost"),
                1 => {
                    delay = late;
                    "message overtaken"
                }
                _ => {
                    let message = message.clone();
                    self.schedule.after(late, Event::Datagram { from, replica, to, message });
                    "message repeated"
                }
            };
            self.tally.count(Group::Faults, mishap);
        }
        self.schedule.after(delay, Event::Datagram { from, replica, to, message });
    }

    pub fn land_datagram(
        &self,
        (from, replica): (ProcessId, u8),
        to: ProcessId,
        message: PeerMessage,
    ) -> Option<(Life, Step)> {
        let step = Step::Peer { from: replica, message };
        (!self.is_cut(from, to)).then(|| (self.schedule.life(to), step))
    }

    pub fn dial(&mut self, process: ProcessId, member: MemberId, replica: u8) -> ConnectionId {
        let opening = Packet::Open(member, certificate(self.scenario.listed_replica(process)));
        self.dial_with(process, replica, opening)
    }

    pub fn dial_with(&mut self, process: ProcessId, replica: u8, opening: Packet) -> ConnectionId {
        let socket = |process, life| Socket {
            process,
            life,
            has_hung_up: false,
            inbound: VecDeque::new(),
            is_scheduled: false,
        };
        let connection = ConnectionId(self.network.connections.len() as u64);
        let life = self.schedule.life(process);
        let sockets = [socket(process, Some(life)), socket(self.route(process, replica), None)];
        self.network.connections.push(sockets);
        self.send(connection, End::Member, opening);
        connection
    }

    pub fn send(&mut self, connection: ConnectionId, from: End, packet: Packet) {
        let sender = self.network.socket(connection, from);
        if sender.has_hung_up {
            return;
        }
        sender.has_hung_up = matches!(packet, Packet::Close);
        let process = sender.process;
        let mut arrives_at = self.now() + self.travel_time(process);
        if self.has_mishap() {
            arrives_at += self.dice.up_to(RETRANSMIT);
        }
        self.network.socket(connection, from.other()).inbound.push_back((arrives_at, packet));
        self.keep_carrying(connection, from.other(), Duration::ZERO);
    }

    fn keep_carrying(&mut self, connection: ConnectionId, to: End, not_before: Duration) {
        let socket = self.network.socket(connection, to);
        if let Some((arrives_at, _)) = socket.inbound.front()
            && !std::mem::replace(&mut socket.is_scheduled, true)
        {
            self.schedule.at(not_before.max(*arrives_at), Event::Carry(connection, to));
        }
    }

    /// Takes the next packet to one end of a connection, if it can get there.
    pub fn carry(&mut self, connection: ConnectionId, to: End) -> Option<(Life, Step)> {
        let sender = self.network.socket(connection, to.other()).process;
        let socket = self.network.socket(connection, to);
        socket.is_scheduled = false;
        let receiver = socket.process;
        let is_stuck = self.is_narrow(sender, receiver)
            && self
                .network
                .socket(connection, to)
                .inbound
                .front()
                .is_some_and(|(_, it)| it.is_large());
        if is_stuck || self.is_cut(sender, receiver) || self.schedule.state(receiver) == State::Dark
        {
            self.keep_carrying(connection, to, self.now() + RETRANSMIT);
            return None;
        }
        let socket = self.network.socket(connection, to);
        let (_, packet) = socket.inbound.pop_front()?;
        if matches!(packet, Packet::Open(..) | Packet::OpenTrunk(_)) {
            socket.life = Some(self.schedule.life(receiver));
        }
        let life = socket.life.filter(|life| self.schedule.is_alive(*life));
        self.keep_carrying(connection, to, Duration::ZERO);
        if life.is_none() {
            self.send(connection, to, Packet::Close);
        }
        life.map(|life| (life, Step::Packet(connection, packet)))
    }

    /// What the kernel does for a process that was killed.
    pub fn hang_up_for(&mut self, life: Life) {
        for (connection, end) in self.network.sockets_of(life) {
            self.send(connection, end, Packet::Close);
        }
    }

    /// If `process` is a replica, the others see its connections close.
    pub fn tell_peers_of_hang_up(&mut self, process: ProcessId) {
        let replicas = 0..self.scenario.sequencers;
        for peer in replicas.clone().filter(|it| *it != process && replicas.contains(&process)) {
            let delay = self.travel_time(process);
            self.schedule.step_after(delay, peer, Step::PeerGone(process as u8));
        }
    }

    /// Both ends are told, and the last of what was on its way is lost.
    pub fn break_connections(&mut self, process: ProcessId) {
        for (connection, _) in self.network.sockets_of(self.schedule.life(process)) {
            for end in [End::Member, End::Replica] {
                let inbound = &mut self.network.socket(connection, end).inbound;
                let is_closing = matches!(inbound.back(), Some((_, Packet::Close)));
                if !is_closing {
                    inbound.truncate(self.dice.between(0, inbound.len()));
                }
                self.send(connection, end.other(), Packet::Close);
            }
        }
    }
}
