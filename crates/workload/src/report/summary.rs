//! The report in a few lines, for people.

use std::fmt;

use super::{
    Burst, Counterparty, Counts, DueTogether, Footprint, Impact, Percentiles, Report, Wave, load,
};
use crate::audit::{self, Source};
use crate::faults::Struck;

const BUSIEST_NODES: usize = 4;

/// Scripts read its last line, whose form never changes.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { offered, fundable, committed, aborted, refused, unknown } = self.trades;
        writeln!(
            f,
            "{offered} trades in {:.0} s, {fundable} of them fundable: {committed} committed, \
             {aborted} aborted, {refused} refused, {unknown} unknown",
            self.seconds
        )?;
        for (reason, count) in self.aborts_by_reason.iter().chain(&self.refusals_by_reason) {
            writeln!(f, "  {count} {reason}")?;
        }
        if self.refusals_by_reason.contains_key("EXPIRED") {
            let (fundable, late) = (self.fundable_expired, self.fundable_expired_sent_late);
            writeln!(
                f,
                "  of those that expired, {fundable} were fundable, and the driver sent {late} of these too late"
            )?;
        }
        for (name, waits) in [("fundable", self.wait_ms), ("committed", self.committed_wait_ms)] {
            writeln!(f, "waits of {name} trades: {waits}")?;
        }
        if let (Some(cpu_ms), Some(bytes)) = (self.cpu_ms_per_trade, self.sequenced_bytes_per_trade)
        {
            writeln!(f, "per trade offered: {cpu_ms:.2} ms of CPU, {bytes:.0} bytes sequenced")?;
        }
        if let Some(quotas) = &self.quotas {
            let rates = quotas.iter().map(|(name, it)| {
                format!("{name} has {} MiB a second, ", it.bytes_per_s.get() >> 20)
            });
            let rest = if quotas.is_empty() { "all" } else { "and the rest" };
            writeln!(f, "quotas: {}{rest} have the default", String::from_iter(rates))?;
        }
        self.describe_nodes(f)?;
        if let Some((written, left)) =
            self.disk_written_bytes_per_trade.zip(self.disk_left_bytes_per_trade)
        {
            writeln!(f, "on disk per trade offered: {written:.0} bytes written, {left:.0} left")?;
        }
        writeln!(f, "the driver's own memory: at most {} MiB", self.driver.rss_mib_max)?;
        self.describe_load(f)?;
        self.faults.iter().try_for_each(|fault| write!(f, "{fault}"))?;
        if self.audit.contains_key(&Source::Health) {
            f.write_str(&audit::describe(&self.audit))?;
        }
        if self.audit.get(&Source::Files).is_some_and(|files| files.bytes == 0) {
            writeln!(f, "no disk was here to search for canaries: run `audit` on each machine")?;
        }
        if self.violations.is_empty() {
            writeln!(f, "every guarantee held")?;
        }
        self.violations.iter().try_for_each(|violation| writeln!(f, "BROKEN {violation}"))?;
        write!(f, "goodput {:.0}/s, p99 {:.1} ms", self.goodput_per_s, self.wait_ms.p99)
    }
}

impl Report {
    fn describe_load(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(DueTogether { at_ms, trades, committed, wait_ms, others_wait_ms }) = self.due {
            writeln!(
                f,
                "{trades} fell due at {at_ms:.0} ms, and {committed} committed: {wait_ms}"
            )?;
            writeln!(f, "  waits of the other trades meanwhile: {others_wait_ms}")?;
        }
        self.bursts.iter().try_for_each(|burst| write!(f, "{burst}"))?;
        if !self.bursts.is_empty() && self.wait_ms_outside_bursts.trades > 0 {
            writeln!(
                f,
                "waits outside the bursts and their drain: {}",
                self.wait_ms_outside_bursts
            )?;
        }
        self.counterparty.iter().try_for_each(|counterparty| write!(f, "{counterparty}"))?;
        self.wave.iter().try_for_each(|wave| write!(f, "{wave}"))?;
        if let Some(down) = &self.down {
            let (count, waits) = (down.participants.len(), down.others_wait_ms);
            writeln!(f, "members down throughout: {count}, and the others' waits: {waits}")?;
        }
        if let Some(share) = self.turned_away_share.filter(|&share| share > 0.0) {
            writeln!(f, "turned away at least once: {}", percent(share))?;
        }
        if let Some((name, worst)) = load::worst_served(&self.members)
            && let Some(all) = self.fundable_within_1s_share.filter(|&share| share < 1.0)
        {
            let (all, worst) = (percent(all), percent(worst));
            writeln!(
                f,
                "fundable trades within 1 s: {all}, and {worst} for {name}, the worst served"
            )?;
        }
        Ok(())
    }

    fn describe_nodes(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let roles = self.cpu_ms_per_trade_by_role.iter().map(|(role, cpu_ms)| (*role, *cpu_ms));
        let driver =
            self.driver.cpu_ms_per_trade.map(|cpu_ms| ("the driver, not counted,", cpu_ms));
        list(f, "CPU by role", roles.chain(driver))?;
        let nodes = || self.nodes.iter().map(|(name, node)| (name.as_str(), node));
        let mut busiest =
            Vec::from_iter(nodes().filter_map(|(name, it)| Some((name, it.cpu_ms_per_trade?))));
        busiest.sort_by(|a, b| b.1.total_cmp(&a.1));
        list(f, "the busiest", busiest.into_iter().take(BUSIEST_NODES))?;
        let thirds = |it: &Footprint| it.rss_mib_first_third.zip(it.rss_mib_last_third);
        let grown = nodes().filter_map(|(name, node)| Some((name, thirds(node)?)));
        if let Some((name, (first, last))) = grown.max_by_key(|(_, it)| it.1.saturating_sub(it.0)) {
            writeln!(
                f,
                "memory grew most at {name}: {first} MiB in the first third, {last} in the last"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max, .. } = self;
        write!(f, "p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ms")
    }
}

impl fmt::Display for Burst {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { trades, at_ms, for_ms, committed, drained_after_ms, .. } = *self;
        write!(f, "burst of {trades} at {at_ms:.0} ms")?;
        if for_ms > 0.0 {
            write!(f, " for {for_ms:.0} ms")?;
        }
        write!(f, ": the last was final after {:.0} ms", self.last_final_after_ms)?;
        if self.last_final_after_ms.is_infinite() {
            write!(f, ", and {committed} had committed after {drained_after_ms:.0} ms")?;
        }
        writeln!(f)
    }
}

impl fmt::Display for Counterparty {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { party, target_ms, .. } = self;
        let classes =
            [("contingent", self.contingent_delivery_wait_ms), ("funded", self.delivery_wait_ms)];
        for (class, waits) in classes.into_iter().filter(|(_, waits)| waits.trades > 0) {
            writeln!(f, "waits of {party}'s {} {class} deliveries: {waits}", waits.trades)?;
        }
        let Some(is_met) = self.meets_target else { return Ok(()) };
        let verdict = if is_met { "within" } else { "over" };
        let p99 = self.delivery_wait_ms_outside_bursts.p99;
        writeln!(
            f,
            "  outside any burst their p99 is {p99:.1} ms, {verdict} the {target_ms} ms allowed"
        )
    }
}

impl fmt::Display for Wave {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "wave of {}, funded at {:.0} ms: {} of the best possible value settled within 60 s, and {} \
             in all, the last after {:.0} ms",
            self.trades,
            self.funded_at_ms,
            percent(self.share_of_best_within_60s),
            percent(self.share_of_best),
            self.last_settled_after_ms.unwrap_or(f64::INFINITY),
        )?;
        writeln!(f, "  waits of the other trades meanwhile: {}", self.others_wait_ms)
    }
}

impl fmt::Display for Impact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let or_never = |time_ms: Option<f64>| time_ms.unwrap_or(f64::INFINITY);
        let Struck { action, node, at_ms, ready_after_ms, .. } = &self.struck;
        let after_ms = or_never(*ready_after_ms);
        write!(f, "{action} {node} at {at_ms:.0} ms: ready {after_ms:.0} ms after its end")?;
        match self.recovery.normal_after_ms {
            Some(after_ms) => writeln!(f, ", and all normal after {after_ms:.0} ms")?,
            None => writeln!(f, ", and not seen to be normal again")?,
        }
        if let Some(coping) = self.coping {
            writeln!(
                f,
                "  trades that can do without it: p99 {:.1} ms before and {:.1} from 2 s on, {} lost; \
                 changes of leader: {}",
                coping.p99_before_ms,
                coping.p99_later_ms,
                coping.never_committed,
                self.struck.leader_changes
            )?;
        }
        if let Some((during, before)) = self.bystanders.zip(self.bystanders_before)
            && let Some(share) = during.committed_share
        {
            let (during, before, share) = (during.wait_ms.p99, before.wait_ms.p99, percent(share));
            writeln!(
                f,
                "  bystanders: p99 {during:.1} ms against {before:.1} before, {share} committed"
            )?;
        }
        if let Some(dependants) = self.dependants
            && let Some(first_ms) = dependants.first_turned_away_after_ms
        {
            let [sealed, blind] =
                [dependants.sealed, dependants.blind].map(|it| percent(it.share.unwrap_or(0.0)));
            let p99 = dependants.sealed.after_due_ms.p99;
            writeln!(
                f,
                "  turned away from {first_ms:.0} ms on: {sealed} of the sealed trades that need it \
                 (p99 {p99:.0} ms after they were due), {blind} of the blind"
            )?;
        }
        if let Some(restart) = self.restart {
            writeln!(
                f,
                "  from its start: a new commit after {:.0} ms, a current read after {:.0} ms, \
                 replay at {:.1} times its traffic",
                or_never(restart.first_commit_after_ms),
                or_never(restart.first_current_read_after_ms),
                restart.replay_speed.unwrap_or(0.0),
            )?;
        }
        Ok(())
    }
}

fn list<'a>(
    f: &mut fmt::Formatter<'_>,
    title: &str,
    spenders: impl Iterator<Item = (&'a str, f64)>,
) -> fmt::Result {
    let spenders: Vec<_> = spenders.map(|(name, cpu_ms)| format!("{name} {cpu_ms:.3}")).collect();
    if spenders.is_empty() { Ok(()) } else { writeln!(f, "  {title}: {} ms", spenders.join("; ")) }
}

/// Rounded down, so that only all of them are 100%.
fn percent(share: f64) -> String {
    format!("{}%", (share * 1e4).floor() / 1e2)
}
