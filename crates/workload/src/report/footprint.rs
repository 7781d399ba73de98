//! Which nodes spent the CPU and wrote to the disks, and whether their memory grew.

use std::collections::BTreeMap;

use serde::Serialize;

/// What one node spent while the clock ran.
pub(crate) struct Spent {
    pub name: String,
    pub role: &'static str,
    pub cpu_ms: Option<u64>,
    pub written_bytes: Option<u64>,
    /// At even intervals, and 0 while it was not running.
    pub rss_kib: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Footprint {
    pub cpu_ms_per_trade: Option<f64>,
    pub disk_written_bytes_per_trade: Option<f64>,
    /// The mean of the samples in that part of the run.
    pub rss_mib_first_third: Option<u64>,
    pub rss_mib_last_third: Option<u64>,
}

pub fn by_node(nodes: &[Spent], trades: usize) -> BTreeMap<String, Footprint> {
    let footprint = |Spent { cpu_ms, written_bytes, rss_kib, .. }: &Spent| {
        let third = rss_kib.len() / 3;
        Footprint {
            cpu_ms_per_trade: cpu_ms.and_then(|cpu_ms| per_trade(cpu_ms, trades)),
            disk_written_bytes_per_trade: written_bytes.and_then(|bytes| per_trade(bytes, trades)),
            rss_mib_first_third: mean_mib(&rss_kib[..third]),
            rss_mib_last_third: mean_mib(&rss_kib[rss_kib.len() - third..]),
        }
    };
    nodes.iter().map(|node| (node.name.clone(), footprint(node))).collect()
}

/// A role is left out unless all of its nodes were measured.
pub fn by_role(
    nodes: &[Spent],
    trades: usize,
    spent: fn(&Spent) -> Option<u64>,
) -> BTreeMap<&'static str, f64> {
    let of_role = |role| {
        let total: Option<u64> = nodes.iter().filter(|it| it.role == role).map(spent).sum();
        Some((role, per_trade(total?, trades)?))
    };
    nodes.iter().filter_map(|node| of_role(node.role)).collect()
}

fn per_trade(total: u64, trades: usize) -> Option<f64> {
    super::rows::ratio(total as f64, trades)
}

fn mean_mib(samples_kib: &[u64]) -> Option<u64> {
    let running = || samples_kib.iter().filter(|&&kib| kib > 0);
    Some(running().sum::<u64>().checked_div(running().count() as u64)?.div_ceil(1024))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_compared_between_the_ends_of_the_run_and_not_while_the_node_was_down() {
        let rss_kib = [1, 3, 90, 90, 0, 8].map(|mib| mib << 10).into();
        let node = Spent {
            name: "p".into(),
            role: "participant",
            cpu_ms: None,
            written_bytes: None,
            rss_kib,
        };
        let found = by_node(&[node], 1)["p"];
        assert_eq!((found.rss_mib_first_third, found.rss_mib_last_third), (Some(2), Some(8)));
    }
}
