//! Reads a trace file, and refuses a broken one before anything is started on its behalf.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
    sync::Arc,
};

use flate2::read::MultiGzDecoder;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{
    Controls, Fault, Holding, Instrument, InstrumentId, Leg, LegKind, Lot, MAX_AMOUNT, MAX_LEGS,
    MAX_MEMO_BYTES, Participant, Party, PartyId, Severity, Target, Trace, TraceCode, TraceError,
    Trade, World,
    line::{LegLine, Line, LineType, MAX_MS, required, required_text},
    spool::Spooler,
};
use crate::spill::Scratch;

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
/// Room for 64 memos of 4 KiB in which every byte is escaped.
const MAX_LINE_BYTES: u64 = 2 << 20;
/// This much is read, then parsed on all cores.
const BLOCK_BYTES: usize = 16 << 20;

impl Trace {
    /// Reads a file, which may be gzipped whatever its name. Its trades go to `scratch`.
    pub fn load(path: &Path, scratch: &Scratch) -> Result<Self, TraceError> {
        let file = File::open(path).map_err(|error| {
            let message = format!("cannot open {}: {error}. Check the path.", path.display());
            TraceError::new(TraceCode::Unreadable, message)
        })?;
        Self::spool(file, scratch)
    }

    /// Reads JSON Lines, plain or gzipped.
    pub fn read(source: impl Read) -> Result<Self, TraceError> {
        Self::spool(source, &Scratch::default())
    }

    fn spool(source: impl Read, scratch: &Scratch) -> Result<Self, TraceError> {
        read_lines(unzipped(source).map_err(unreadable)?, scratch)
    }
}

/// Yields a text as UTF-8 without a byte order mark, after decompressing it if it is gzipped.
pub(crate) fn unzipped<'a>(mut source: impl Read + 'a) -> io::Result<Box<dyn BufRead + 'a>> {
    let mut start = Vec::new();
    source.by_ref().take(2).read_to_end(&mut start)?;
    let is_gzipped = start == GZIP_MAGIC;
    let whole = io::Cursor::new(start).chain(source);
    Ok(match is_gzipped {
        true => Box::new(BufReader::new(input::decoding(MultiGzDecoder::new(whole)))),
        false => Box::new(BufReader::new(input::decoding(whole))),
    })
}

fn unreadable(error: io::Error) -> TraceError {
    let message = format!("cannot read the trace: {error}. Check that the file is whole.");
    TraceError::new(TraceCode::Unreadable, message)
}

/// A line that is not blank, with its number.
type Numbered = (u64, Vec<u8>);

struct Lines<R> {
    source: R,
    number: u64,
}

impl<R: BufRead> Lines<R> {
    fn next(&mut self) -> Result<Option<Numbered>, TraceError> {
        loop {
            self.number += 1;
            let mut bytes = Vec::new();
            let read = self.source.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes);
            match read.map_err(|error| unreadable(error).on_line(self.number))? as u64 {
                0 => return Ok(None),
                MAX_LINE_BYTES => {
                    let message = "the line is over 2 MiB long. Write one JSON object a line.";
                    return Err(TraceError::new(TraceCode::Malformed, message).on_line(self.number));
                }
                _ if bytes.trim_ascii().is_empty() => {}
                _ => return Ok(Some((self.number, bytes))),
            }
        }
    }
}

fn read_lines(source: impl BufRead, scratch: &Scratch) -> Result<Trace, TraceError> {
    let mut lines = Lines { source, number: 0 };
    let mut world_lines = Vec::new();
    let mut block = Vec::new();
    while let Some((number, bytes)) = lines.next()? {
        match Line::parse(&bytes).map_err(|error| error.on_line(number))?.r#type {
            LineType::Trade | LineType::Fault => {
                block.push((number, bytes));
                break;
            }
            line_type => world_lines.push((line_type, number, bytes)),
        }
    }

    // The world's lines may come in any order, so take them in the one that resolves every name.
    world_lines.sort_unstable();
    let mut reader = Reader::default();
    for (_, number, bytes) in world_lines {
        let declared = Line::parse(&bytes).and_then(|line| reader.declare(&line));
        declared.map_err(|error| error.on_line(number))?;
    }
    if reader.world.participants().is_empty() {
        let message = "no participant comes before the first event. Start with the world.";
        return Err(TraceError::new(TraceCode::Malformed, message).on_line(lines.number));
    }

    let mut spooler = Spooler::new(scratch);
    while !block.is_empty() {
        let events: Vec<_> = block.par_iter().map(|(_, bytes)| reader.event(bytes)).collect();
        for ((number, _), event) in block.drain(..).zip(events) {
            event
                .and_then(|event| reader.append(event, number, &mut spooler))
                .map_err(|error| error.on_line(number))?;
        }
        let mut block_bytes = 0;
        while block_bytes < BLOCK_BYTES
            && let Some(line) = lines.next()?
        {
            block_bytes += line.1.len();
            block.push(line);
        }
    }
    let spool = spooler.finish();
    scratch.check().map_err(|message| TraceError::new(TraceCode::Unreadable, message))?;
    let (spool, Reader { world, faults, length_ms, .. }) = (spool?, reader);
    let (trade_count, source) = (spool.trade_count(), Arc::new(spool));
    Ok(Trace { world, faults, trade_count, length_ms, source, relabelled: Default::default() })
}

enum Event {
    Trade(Trade),
    Fault(Fault),
}

#[derive(Default)]
struct Reader {
    world: World,
    faults: Vec<Fault>,
    lots: FxHashMap<String, usize>,
    opening: FxHashMap<(PartyId, InstrumentId), u64>,
    latest_ms: f64,
    length_ms: f64,
}

impl Reader {
    fn declare(&mut self, line: &Line) -> Result<(), TraceError> {
        let world = &mut self.world;
        match line.r#type {
            LineType::Participant => {
                let name = member_name(required_text(&line.name, "name")?)?;
                let role = Target::role(name, world);
                require_new(name, world.participant_id(name).is_some() || role.is_some())?;
                let replicas = line.replicas.unwrap_or(1);
                if replicas == 0 {
                    return Err(bad_amount("`replicas` is 0. Give at least 1."));
                }
                let id = world.add_participant(Participant { name: name.into(), replicas });
                if line.netting_agent == Some(true) && world.netting_agent.replace(id).is_some() {
                    let message =
                        "another participant has `netting_agent` too. Give it to only one.";
                    return Err(TraceError::new(TraceCode::Malformed, message));
                }
                if line.down == Some(true) {
                    world.down.insert(id);
                }
            }
            LineType::Party => {
                let name = member_name(required_text(&line.name, "name")?)?;
                require_new(name, world.party_id(name).is_some())?;
                let host = required_text(&line.participant, "participant")?;
                let participant = known(world.participant_id(host), "participant", host)?;
                world.add_party(Party { name: name.into(), participant });
            }
            LineType::Instrument => {
                let name = label(required_text(&line.name, "name")?)?;
                require_new(name, world.instrument_id(name).is_some())?;
                let kind = required(line.kind, "kind")?;
                let issuer = party(world, required_text(&line.issuer, "issuer")?)?;
                world.add_instrument(Instrument { name: name.into(), kind, issuer });
            }
            LineType::Holding => {
                let (owner, instrument, amount) = position(world, line)?;
                let contracts = line.contracts.unwrap_or(1);
                if contracts == 0 || u64::from(contracts) > amount {
                    return Err(bad_amount("give `contracts` from 1 up to the holding's amount."));
                }
                let total = self.opening.entry((owner, instrument)).or_default();
                *total = checked_amount(*total + amount)?;
                world.holdings.push(Holding { owner, instrument, amount, contracts });
            }
            LineType::Lot => {
                let name = label(required_text(&line.label, "label")?)?;
                require_new(name, self.lots.insert(name.into(), world.lots.len()).is_some())?;
                let (owner, instrument, amount) = position(world, line)?;
                world.lots.push(Lot { label: name.into(), owner, instrument, amount });
            }
            LineType::Trade | LineType::Fault => unreachable!("the first event ends the world"),
        }
        Ok(())
    }

    fn event(&self, bytes: &[u8]) -> Result<Event, TraceError> {
        let line = Line::parse(bytes)?;
        match line.r#type {
            LineType::Trade => self.trade(&line).map(Event::Trade),
            LineType::Fault => Fault::parse(
                required(line.at_ms, "at_ms")?,
                required_text(&line.r#do, "do")?,
                required_text(&line.node, "node")?,
                required(line.for_ms, "for_ms")?,
                Severity {
                    delay_ms: line.delay_ms,
                    mbit_s: line.mbit_s,
                    runs_percent: line.runs_percent,
                },
                &self.world,
            )
            .map(Event::Fault),
            _ => Err(TraceError::new(
                TraceCode::OutOfOrder,
                "this line belongs to the world. Move it above the first trade or fault.",
            )),
        }
    }

    fn trade(&self, line: &Line) -> Result<Trade, TraceError> {
        let legs = required(line.legs.as_ref(), "legs")?;
        if !(1..=MAX_LEGS).contains(&legs.len()) {
            return Err(bad_leg(format!("the trade has {} legs. Give 1 to 64.", legs.len())));
        }
        let (at_ms, blind) = (required(line.at_ms, "at_ms")?, line.blind.unwrap_or(false));
        if line.settle_by_ms.is_some_and(|it| !(blind && (0.0..=super::line::MAX_MS).contains(&it)))
        {
            let message = "only a blind trade can have `settle_by_ms`, from 0 to a year. Add `\"blind\":true`, or correct it.";
            return Err(TraceError::new(TraceCode::Malformed, message));
        }
        let trade = Trade {
            id: label(required_text(&line.id, "id")?)?.into(),
            at_ms,
            submitter: party(&self.world, required_text(&line.submitter, "submitter")?)?,
            blind,
            settle_by_ms: line.settle_by_ms,
            controls: Controls::parse(line)?,
            optimal: line.optimal,
            legs: legs.iter().map(|leg| self.leg(leg)).collect::<Result<_, _>>()?,
        };
        if trade.controls.offers && !trade.can_be_offered() {
            return Err(bad_leg(
                "offers make only a delivery to the submitter, and then at most its payment in \
                 another instrument, without a memo or a lot. Change the legs, or leave `offers` out.",
            ));
        }
        Ok(trade)
    }

    fn leg(&self, leg: &LegLine) -> Result<Leg, TraceError> {
        let world = &self.world;
        let (instrument, amount, lot) = match (&leg.instrument, leg.amount, &leg.lot) {
            (Some(name), Some(amount), None) => {
                (instrument(world, &name.0)?, checked_amount(amount)?, None)
            }
            (None, None, Some(name)) => {
                let lot = &world.lots[*known(self.lots.get(&*name.0), "lot", &name.0)?];
                (lot.instrument, lot.amount, Some(lot.label.clone()))
            }
            _ => return Err(bad_leg("give each leg either `instrument` and `amount`, or `lot`.")),
        };
        let memo = leg.memo.as_ref().map_or("", |memo| &memo.0);
        if memo.len() > MAX_MEMO_BYTES {
            return Err(bad_leg(format!("a memo has {} bytes. Cut it to 4 KiB.", memo.len())));
        }
        let (from, to) = (party(world, &leg.from.0)?, party(world, &leg.to.0)?);
        Ok(Leg { kind: LegKind::Transfer, from, to, instrument, amount, lot, memo: memo.into() })
    }

    fn append(&mut self, event: Event, line: u64, spooler: &mut Spooler) -> Result<(), TraceError> {
        let (Event::Trade(Trade { at_ms, .. }) | Event::Fault(Fault { at_ms, .. })) = event;
        if !(self.latest_ms..=MAX_MS).contains(&at_ms) {
            let message = format!(
                "`at_ms` is {at_ms}, after {}. Sort the events by time, from 0 up to a year.",
                self.latest_ms
            );
            return Err(TraceError::new(TraceCode::OutOfOrder, message));
        }
        self.latest_ms = at_ms;
        match event {
            Event::Fault(fault) => self.faults.push(fault),
            Event::Trade(trade) => {
                self.length_ms = at_ms;
                spooler.push(line, trade);
            }
        }
        Ok(())
    }
}

fn position(world: &World, line: &Line) -> Result<(PartyId, InstrumentId, u64), TraceError> {
    Ok((
        party(world, required_text(&line.owner, "owner")?)?,
        instrument(world, required_text(&line.instrument, "instrument")?)?,
        checked_amount(required(line.amount, "amount")?)?,
    ))
}

fn party(world: &World, name: &str) -> Result<PartyId, TraceError> {
    known(world.party_id(name), "party", name)
}

fn instrument(world: &World, name: &str) -> Result<InstrumentId, TraceError> {
    known(world.instrument_id(name), "instrument", name)
}

fn known<T>(found: Option<T>, kind: &str, name: &str) -> Result<T, TraceError> {
    found.ok_or_else(|| {
        let message = format!("there is no {kind} `{name}`. Declare it before the first event.");
        TraceError::new(TraceCode::UnknownName, message)
    })
}

fn require_new(name: &str, taken: bool) -> Result<(), TraceError> {
    if taken {
        let message = format!("the name `{name}` is taken. Choose another.");
        return Err(TraceError::new(TraceCode::DuplicateName, message));
    }
    Ok(())
}

fn member_name(name: &str) -> Result<&str, TraceError> {
    let allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    spelled(name, 40, allowed, "a-z, 0-9 and -")
}

fn label(name: &str) -> Result<&str, TraceError> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    spelled(name, 64, allowed, "A-Z, a-z, 0-9, ., _ and -")
}

fn spelled<'a>(
    name: &'a str,
    max_bytes: usize,
    allowed: impl Fn(u8) -> bool,
    alphabet: &str,
) -> Result<&'a str, TraceError> {
    if (1..=max_bytes).contains(&name.len()) && name.bytes().all(allowed) {
        return Ok(name);
    }
    let message = format!("{name:?} is no valid name. Use 1 to {max_bytes} of {alphabet}.");
    Err(TraceError::new(TraceCode::BadName, message))
}

fn checked_amount(amount: u64) -> Result<u64, TraceError> {
    if (1..=MAX_AMOUNT).contains(&amount) {
        return Ok(amount);
    }
    Err(bad_amount(format!("{amount} is out of range. Keep amounts from 1 up to 2^63 - 1.")))
}

fn bad_amount(message: impl Into<String>) -> TraceError {
    TraceError::new(TraceCode::BadAmount, message)
}

fn bad_leg(message: impl Into<String>) -> TraceError {
    TraceError::new(TraceCode::BadLeg, message)
}
