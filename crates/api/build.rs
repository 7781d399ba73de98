//! Generates the API's Rust code from its definition, without needing `protoc`.

use std::error::Error;
use std::path::PathBuf;
use std::{env, fs};

use prost::Message;

const DEFINITIONS: &str = "../../proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed={DEFINITIONS}");
    let descriptors = protox::compile(["harbourline/v1/ledger.proto"], [DEFINITIONS])?;
    let out_dir = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out_dir.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let mut messages = tonic_prost_build::Config::new();
    messages.enable_type_names();
    tonic_prost_build::configure()
        .codec_path("crate::codec::BoundedCodec")
        .bytes(".")
        .extern_path(".harbourline.v1.Update", "crate::v1::Update")
        // A derived `Debug` would put memos in logs.
        .skip_debug([".harbourline.v1.Leg"])
        .boxed(".harbourline.v1.ExchangeRequest.call.make_offer")
        .boxed(".harbourline.v1.ExchangeResponse.answer.instruction")
        .boxed(".harbourline.v1.ExchangeResponse.answer.offer")
        // The large variant is the usual one.
        .enum_attribute("ExchangeResponse.answer", "#[allow(clippy::large_enum_variant)]")
        .compile_fds_with_config(descriptors, messages)?;
    Ok(())
}
