//! Real dates on the command line, and the options that control and amend an instruction.

use std::fmt::Display;
use std::ops::Range;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use client::Client;
use jiff::civil::Date;
use ledger::{Amendment, Controls, Offset, Party, Priority, Problem, Reference, TradeKey};

use super::zones;

/// A moment, or a whole day.
#[derive(Clone, Copy)]
pub enum When {
    At(Offset),
    /// This is the business day of that date, or the day in UTC if the calendar is empty.
    On(Date),
}

/// What a command would repeat, if it has been given before.
#[derive(Clone, Copy)]
pub enum Repeated<'a> {
    Offer(&'a Party, &'a Reference),
    Instruction(&'a Party, &'a TradeKey),
}

impl Repeated<'_> {
    /// Its settlement date and its deadline, if the node shows it.
    async fn times(self, client: &Client) -> Result<[Option<Offset>; 2], Problem> {
        let times = match self {
            Self::Offer(party, reference) => (client.offer(party, reference).await)
                .map(|it| [it.controls.settle_from, Some(it.settle_by)]),
            Self::Instruction(party, key) => (client.instruction(party, key).await)
                .map(|it| [it.controls.settle_from, it.term.map(|it| it.end())]),
        };
        times.or_else(|problem| if problem.retryable() { Err(problem) } else { Ok([None; 2]) })
    }
}

impl When {
    /// The moment, or the opening of the day.
    async fn start(self, client: &Client, of: Repeated<'_>) -> Result<Offset, Problem> {
        self.edge(0, client, Some(of)).await
    }

    /// The moment, or the close of the day.
    pub async fn end(self, client: &Client, of: Option<Repeated<'_>>) -> Result<Offset, Problem> {
        self.edge(1, client, of).await
    }

    /// A repeat may name a day that has since become a holiday. That stands for the time which it got then.
    async fn edge(
        self,
        which: usize,
        client: &Client,
        of: Option<Repeated<'_>>,
    ) -> Result<Offset, Problem> {
        let date = match self {
            Self::At(offset) => return Ok(offset),
            Self::On(date) => date,
        };
        let calendar = client.calendar().await?;
        match (calendar.hours_of(date), of) {
            (Err(unlisted), Some(of)) => (of.times(client).await?[which])
                .filter(|it| calendar.may_have_been_on(date, *it))
                .ok_or(unlisted),
            (hours, _) => hours.map(|it| [it.start, it.end][which]),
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
    pub async fn resolve(self, client: &Client, of: Repeated<'_>) -> Result<Controls, Problem> {
        let settle_from = match self.settle_from {
            Some(when) => Some(when.start(client, of).await?),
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
            Some(when) => Some(when.end(&client.before_change(), None).await?),
            None => None,
        };
        Ok(Amendment {
            hold: (hold || release).then_some(hold),
            priority,
            settle_by,
            if_revision,
            ..Amendment::NONE
        })
    }
}
