//! Aligns the program's code to huge pages, in the file and in memory, so that Linux can map it with them.
//!
//! A node that wakes for one trade runs through hundreds of small pages of code, and has none of their
//! addresses in the processor's TLB. See journal/waking-with-cold-caches.md.

fn main() {
    println!("cargo:rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux") {
        println!("cargo:rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000,-z,separate-code");
    }
}
