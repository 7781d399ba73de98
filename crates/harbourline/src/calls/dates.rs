//! Real dates on the command line, and the options that control and amend an instruction.

use std::fmt::Display;
use std::ops::Range;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use client::Client;
use jiff::civil::Date;
use ledger::{Amendment, Controls, Offset, Priority, Problem, Until};

use super::zones;

/// A moment, or a whole day.
#[derive(Clone, Copy)]
pub enum When {
    At(Offset),
    /// This is the business day of that date, or the day in UTC if the calendar is empty.
    On(Date),
}

impl When {
    /// The offset of a date is the node's to work out.
    pub fn deadline(self) -> (Offset, Until) {
        match self {
            Self::At(offset) => (offset, Until::Offset),
            Self::On(date) => (Offset::MAX, Until::Close(date)),
        }
    }

    /// What falls due in this span settles on the day. So it has the night before the opening.
    pub async fn due_span(self, client: &Client) -> Result<Range<Offset>, Problem> {
        match self {
            Self::At(offset) => Ok(offset..offset),
            Self::On(date) => match client.calendar().await? {
                calendar if calendar.days().is_empty() => calendar.hours_of(date),
                calendar => calendar.span_of(date),
            },
        }
    }
}

impl FromStr for When {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let date = ledger::parse_date("It", text).map(Self::On);
        date.or_else(|_| zones::moment(text, None).map(Self::At)).map_err(|why| {
            format!(
                "{why}. Give a date, such as 2027-03-01, or a time with its zone, such as \
                 2027-03-01T16:00:00Z or 2027-03-01T17:00[Europe/Berlin]"
            )
        })
    }
}

/// For a moment that no calendar moves.
pub fn offset_or_time(text: &str) -> Result<Offset, String> {
    text.parse().map(Offset).or_else(|_| zones::moment(text, None)).map_err(|why| {
        format!("{why}. Give an offset, or a time with its zone, such as 2027-03-01T16:00:00Z")
    })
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
    pub settle_from: Option<When>,
    /// It is matched, and does not settle until you release it
    #[arg(long)]
    pub hold: bool,
    /// Which of your waiting instructions get your funds first: high, normal or low
    #[arg(long)]
    pub priority: Option<Priority>,
    /// It may settle in one batch with other trades, which then fund each other. All parties must give it
    #[arg(long)]
    pub netting: bool,
}

impl ControlArgs {
    pub fn controls(self) -> Controls {
        let (settle_from, settle_on) = match self.settle_from {
            Some(When::At(offset)) => (Some(offset), None),
            Some(When::On(date)) => (None, Some(date)),
            None => (None, None),
        };
        let Self { hold: is_held, netting, .. } = self;
        let priority = self.priority.unwrap_or_default();
        Controls { settle_from, settle_on, priority, is_held, netting, ..Controls::default() }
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
    pub fn amendment(self) -> Amendment {
        let Self { hold, release, priority, settle_by, if_revision } = self;
        let (settle_by, until) = settle_by.map(When::deadline).unzip();
        let (hold, until) = ((hold || release).then_some(hold), until.unwrap_or_default());
        Amendment { hold, priority, settle_by, until, if_revision }
    }
}
