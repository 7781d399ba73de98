//! Each target survives a fixed set of mutations of its samples.

use std::panic::catch_unwind;

use harbourline_fuzzing::{Target, with_targets};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MUTANTS: usize = 1_000;

/// The edges of the integers, as varints, in four bytes and in decimal.
const EXTREMES: [&[u8]; 7] = [
    &[0],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
    &[0xff; 4],
    b"18446744073709551615",
    b"-1e308",
];

macro_rules! tests {
    ($($group:ident::$name:ident,)*) => {$(
        #[test]
        fn $name() {
            survives_mutations(Target::named(stringify!($name)));
        }
    )*};
}
with_targets!(tests);

fn survives_mutations(target: &Target) {
    let samples = (target.samples)();
    assert!(!samples.is_empty());
    for (index, sample) in samples.iter().enumerate() {
        assert!((target.run)(sample), "sample {index} does not get past the decoder");
    }
    let (mut rng, mut accepted) = (ChaCha8Rng::seed_from_u64(0), 0);
    for _ in 0..MUTANTS {
        let mut input = samples.choose(&mut rng).expect("there are some").clone();
        for _ in 0..rng.random_range(1..=3) {
            mutate(&mut input, samples.choose(&mut rng).expect("there are some"), &mut rng);
        }
        let outcome = catch_unwind(|| (target.run)(&input));
        accepted += usize::from(outcome.unwrap_or_else(|_| panic!("on {}", hex::encode(&input))));
    }
    println!("{accepted} of {MUTANTS} got past the decoder");
    assert!((1..MUTANTS).contains(&accepted), "the mutants do not test both ways");
}

fn mutate(input: &mut Vec<u8>, other: &[u8], rng: &mut ChaCha8Rng) {
    let stretch = |bytes: &[u8], most: usize, rng: &mut ChaCha8Rng| {
        let start = rng.random_range(0..=bytes.len());
        start..bytes.len().min(start + rng.random_range(1..=most))
    };
    let (one, several) = (stretch(input, 1, rng), stretch(input, 16, rng));
    let extreme = EXTREMES.choose(rng).expect("there are some").iter().copied();
    match rng.random_range(0..8) {
        0..=2 => input[one].iter_mut().for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
        3 => input[one].fill(rng.random()),
        4 => drop(input.splice(one, extreme)),
        5 => input[one.start..].iter_mut().zip(extreme).for_each(|(byte, new)| *byte = new),
        6 => drop(input.drain(several)),
        _ => drop(input.splice(several, other[stretch(other, 64, rng)].iter().copied())),
    }
}
