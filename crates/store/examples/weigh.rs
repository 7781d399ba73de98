//! Shows which tables take the bytes of some stores, by the first byte of their keys.
//!
//! `cargo run --release --example weigh -- TRADES DIRECTORY...` divides each figure by `TRADES`.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;

use harbourline_store::{Folder, LsmStore, Read};

#[derive(Default)]
struct Weight {
    rows: usize,
    /// Without what each key shares with the one before it.
    key_bytes: usize,
    value_bytes: usize,
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let trades: f64 = arguments.next().ok_or("say how many trades there were")?.parse()?;
    let (mut weights, mut file_bytes, mut files) = (BTreeMap::<u8, Weight>::new(), 0, 0);
    for directory in arguments {
        let view = LsmStore::inspect(Arc::new(Folder::pinning(directory.as_ref())))?;
        file_bytes += view.runs().iter().map(|run| run.bytes()).sum::<u64>();
        files += view.runs().iter().map(|run| run.tables.len()).sum::<usize>();
        let mut last_key = Vec::new();
        for row in view.scan(Vec::new()..vec![u8::MAX; 2]) {
            let (key, value) = row?;
            let shared = last_key.iter().zip(&key).take_while(|(a, b)| a == b).count();
            let weight = weights.entry(key[0]).or_default();
            weight.rows += 1;
            weight.key_bytes += key.len() - shared;
            weight.value_bytes += value.len();
            last_key = key;
        }
    }
    let each = |count: usize| count as f64 / trades;
    println!("table     rows     keys   values");
    for (tag, it) in &weights {
        let (rows, keys, values) = (each(it.rows), each(it.key_bytes), each(it.value_bytes));
        let tag = [*tag].escape_ascii().to_string();
        println!("{tag:5} {rows:8.2} {keys:8.1} {values:8.1}");
    }
    let live_bytes = weights.values().map(|it| it.key_bytes + it.value_bytes).sum();
    println!(
        "live rows {:.0}, in {files} files of {:.0}",
        each(live_bytes),
        each(file_bytes as usize)
    );
    Ok(())
}
