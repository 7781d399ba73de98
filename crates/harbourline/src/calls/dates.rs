//! Real dates on the command line, and the options that control and amend an instruction.

use std::fmt::Display;
use std::ops::Range;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use client::Client;
use jiff::civil::Date;
use ledger::{Amendment, Code, Controls, Offset, Priority, Problem};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// A moment, or a whole day.
#[derive(Clone, Copy)]
pub enum When {
    At(Offset),
    /// This is the business day of that date, or the day in UTC if the calendar is empty.
    On(Date),
}

impl When {
    /// The moment, or the opening of the day.
    pub async fn start(self, client: &Client) -> Result<Offset, Problem> {
        Ok(self.span(client).await?.start)
    }

    /// The moment, or the close of the day.
    pub async fn end(self, client: &Client) -> Result<Offset, Problem> {
        Ok(self.span(client).await?.end)
    }

    async fn span(self, client: &Client) -> Result<Range<Offset>, Problem> {
        let date = match self {
            Self::At(offset) => return Ok(offset..offset),
            Self::On(date) => date,
        };
        let (calendar, name) = (client.calendar().await?, date.to_string());
        if calendar.days().is_empty() {
            let midnight = Offset::ZERO.plus(date.duration_since(EPOCH).unsigned_abs());
            return Ok(midnight..midnight.plus(DAY));
        }
        let why = match calendar.days().iter().find(|day| name <= day.date) {
            Some(day) if day.date == name => return Ok(day.opens_at..day.closes_at),
            Some(next) => format!("The next is {}", next.date),
            None => "The calendar ends before it".to_owned(),
        };
        Err(Problem::new(Code::InvalidRequest, format!("{date} is no business day. {why}")))
    }
}

/// From the close of the business day before `date` to its own close, or the day in UTC if the calendar is empty.
pub async fn statement_period(date: Date, client: &Client) -> Result<Range<Offset>, Problem> {
    let Range { start, end } = When::On(date).span(client).await?;
    let calendar = client.calendar().await?;
    let before = calendar.days().iter().rfind(|day| day.closes_at <= start);
    // The calendar's first day takes in what came before its opening on the same day in UTC.
    let midnight = Offset(start.0 - start.0 % DAY.as_micros() as u64);
    Ok(before.map_or(midnight, |day| day.closes_at)..end)
}

const EPOCH: Date = Date::constant(1970, 1, 1);

/// The library's parser takes a time without a zone, and some with another zone, for UTC. Either
/// would move the time by hours.
impl FromStr for When {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let date = text.parse().ok().filter(|it: &Date| EPOCH < *it && it.to_string() == text);
        let bare = text.strip_suffix('Z').or(text.strip_suffix("+00:00"));
        let time = bare
            .filter(|it| !it.contains(['+', 'Z']))
            .and_then(|it| humantime::parse_rfc3339_weak(it).ok()?.duration_since(UNIX_EPOCH).ok());
        let when = date.map(Self::On).or(time.map(|it| Self::At(Offset::ZERO.plus(it))));
        when.ok_or("give a time in UTC that ends with Z, such as 2027-03-01T16:00:00Z, or a date, such as 2027-03-01")
    }
}

/// As [`When`] takes it. No later time can be written so.
pub fn exact_time(offset: Offset) -> impl Display {
    const LATEST: Duration = Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_micros(UNIX_EPOCH + offset.since(Offset::ZERO).min(LATEST))
}

#[derive(clap::Args)]
pub struct ControlArgs {
    /// It settles no earlier than this time or the opening of this date, and only in business hours
    #[arg(long, value_name = "WHEN")]
    settle_from: Option<When>,
    /// It is matched, and does not settle until you release it
    #[arg(long)]
    hold: bool,
    /// Which of your waiting instructions get your funds first: high, normal or low
    #[arg(long)]
    priority: Option<Priority>,
    /// It may settle in one batch with other trades, which then fund each other. All parties must give it
    #[arg(long)]
    netting: bool,
}

impl ControlArgs {
    pub async fn resolve(self, client: &Client) -> Result<Controls, Problem> {
        let settle_from = match self.settle_from {
            Some(when) => Some(when.start(client).await?),
            None => None,
        };
        let priority = self.priority.unwrap_or_default();
        Ok(Controls {
            settle_from,
            priority,
            is_held: self.hold,
            netting: self.netting,
            ..Controls::default()
        })
    }
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("change").required(true).multiple(true)))]
pub struct AmendArgs {
    /// Put it on hold. Once this has succeeded, nothing settles until you release it
    #[arg(long, group = "change")]
    hold: bool,
    /// Lift your hold
    #[arg(long, group = "change", conflicts_with = "hold")]
    release: bool,
    /// Its new priority: high, normal or low
    #[arg(long, group = "change")]
    priority: Option<Priority>,
    /// Your new deadline: a time, or the close of a date. The others keep theirs
    #[arg(long, group = "change", value_name = "WHEN")]
    settle_by: Option<When>,
    /// Change nothing unless it has this revision
    #[arg(long, value_name = "NUMBER")]
    if_revision: Option<u32>,
}

impl AmendArgs {
    pub async fn resolve(self, client: &Client) -> Result<Amendment, Problem> {
        let Self { hold, release, priority, settle_by, if_revision } = self;
        let settle_by = match settle_by {
            Some(when) => Some(when.end(client).await?),
            None => None,
        };
        Ok(Amendment { hold: (hold || release).then_some(hold), priority, settle_by, if_revision })
    }
}
