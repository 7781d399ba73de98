//! External-memory collections: lists that may be far larger than memory, and spill to a scratch file.
//!
//! All of them pack their items into blocks, and keep only a small handle to each block. The first
//! few megabytes of blocks stay in memory, so a short run or a simulation never touches a disk.

mod buckets;
mod scratch;
mod sorter;
mod table;

use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use self::buckets::{Bucket, Buckets, Lent, Packed};
pub use self::scratch::Scratch;
pub(crate) use self::scratch::{Block, Extent, Volume};
pub(crate) use self::sorter::Sorter;
pub(crate) use self::table::Table;

/// How many blocks are worked on side by side. It bounds memory, whatever the number of cores.
const BLOCKS_AT_ONCE: usize = 16;
/// The allocator keeps what each thread has freed for some seconds, so threads cost memory too.
const MAX_THREADS: usize = 8;

/// Whatever can be spilled.
pub(crate) trait Item: Serialize + DeserializeOwned + Send + Sync {}

impl<T: Serialize + DeserializeOwned + Send + Sync> Item for T {}

/// Unit tests have tiny limits, so that a handful of trades takes the paths that millions do. Those
/// of a release build have the real ones, and can be used to measure.
pub(crate) const fn limit(real: usize, in_tests: usize) -> usize {
    if cfg!(all(test, debug_assertions)) { in_tests } else { real }
}

/// Runs work whose parallel parts must not take more memory on a machine with more cores.
pub(crate) fn on_few_threads<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
    pool.expect("a few threads can be started").install(work)
}

/// Works on a few inputs side by side, and yields the results in the order of the inputs.
pub(crate) fn map_in_order<T: Send, U: Send>(
    mut inputs: impl Iterator<Item = T>,
    work: impl Fn(T) -> U + Sync,
) -> impl Iterator<Item = U> {
    let some = move || {
        let inputs = Vec::from_iter(inputs.by_ref().take(BLOCKS_AT_ONCE));
        let results: Vec<_> = inputs.into_par_iter().with_max_len(1).map(&work).collect();
        (!results.is_empty()).then_some(results)
    };
    std::iter::from_fn(some).flatten()
}

/// Appends the item's postcard encoding.
pub(crate) fn pack(item: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(item, bytes).expect("it is plain data");
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_collection_gives_back_what_a_vector_would(mut items: Vec<(u8, String)>, probe: u8) {
            let scratch = Scratch::default();
            let (mut sorter, mut buckets) = (Sorter::new(&scratch), Buckets::new(&scratch));
            for item in &items {
                sorter.push(item.clone());
                buckets.push((item.0 % 3).into(), item);
            }
            items.sort_by_key(|item| item.0 % 3);
            let by_bucket = buckets.close().into_values().flat_map(Bucket::into_items);
            prop_assert_eq!(&Vec::from_iter(by_bucket), &items);

            items.sort();
            let table = Table::of(sorter.sorted(), &scratch);
            let place = table.partition_point(|item| item.0 < probe);
            prop_assert_eq!(place, items.partition_point(|item| item.0 < probe));
            prop_assert_eq!(Vec::from_iter(table.starting_at(place)), &items[place..]);
            prop_assert_eq!(Vec::from_iter(table.skipping(|item| item.0 < probe)), &items[place..]);
            prop_assert_eq!(table.count(|item| item.0 < probe), place);
            prop_assert!(scratch.check().is_ok());
        }
    }

    #[test]
    fn a_block_that_could_not_be_kept_is_an_error_and_not_just_missing() {
        let scratch = Scratch::in_folder("/proc/no/such/folder".as_ref());
        let items = limit(10_000_000, 10_000);
        assert!(Table::of(0..items, &scratch).iter().count() < items);
        assert!(scratch.check().is_err());
    }
}
