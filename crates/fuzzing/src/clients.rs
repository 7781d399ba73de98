//! What crosses the public API, in either direction.

use participant::Holdings;
use simulator::stage::party;

use crate::members::stage;

/// Protobuf has no types on the wire, so the same bytes are read as every message.
pub mod api_messages {
    use api::{convert_all, v1};
    use ledger::{
        Balance, Contract, Coordination, Instruction, Mandate, Offset, Problem, Revocation, Trade,
        TradeKey, TradeState, TradeStatus,
    };
    use prost::Message;
    use seal::{ConsortiumKeys, Receipt, Registry, Sealed};
    use simulator::stage::{legs, member};

    use super::*;

    fn read<M: Message + Default, T: TryFrom<M>>(input: &[u8]) -> Option<T> {
        M::decode(input).ok()?.try_into().ok()
    }

    pub fn run(input: &[u8]) -> bool {
        let (mut stage, host) = (stage(), party("a"));
        let mut rng = stage.rng.clone();
        let begun = [
            read::<v1::SubmitRequest, Trade>(input)
                .map(|it| stage.ask(&host, |snapshot| snapshot.submit(&it, Offset::MAX, &mut rng))),
            read::<v1::InstructRequest, Instruction>(input)
                .map(|it| stage.ask(&host, |snapshot| snapshot.instruct(it, Offset::MAX))),
            read::<v1::CoordinateRequest, Coordination>(input)
                .map(|it| stage.ask(&host, |snapshot| snapshot.coordinate(it, Offset::MAX))),
            (Sealed::decode(input).ok())
                .map(|it| stage.ask(&host, |snapshot| snapshot.submit_sealed(&host, it))),
        ];
        let is_call = begun.iter().any(Option::is_some);
        for mut trade_command in begun.into_iter().flatten().flatten() {
            let progress =
                stage.ask(&host, |snapshot| snapshot.advance(&mut trade_command, &mut rng));
            progress.ok().and_then(|it| stage.send(member("a"), it.send?.0));
            assert_eq!(stage.halted("a"), None);
        }

        let grant = Vec::from_iter(read::<v1::Mandate, Mandate>(input));
        let revoke = Vec::from_iter(read::<v1::Revocation, Revocation>(input));
        let change = stage.mandate_change("a", revoke.clone(), grant.clone());
        let _ = stage.ask(&host, |snapshot| snapshot.change_mandates(&change));
        let _ = read::<v1::Problem, Problem>(input);
        let receipt = read::<v1::Receipt, Receipt>(input);
        let keys = stage.ask(&host, |snapshot| snapshot.public_keys()).expect("it answers");
        is_call
            | receipt.map(|it| it.verify(&keys)).is_some()
            | read::<v1::PublicKeys, ConsortiumKeys>(input).is_some_and(|it| !it.eras.is_empty())
            | !grant.is_empty()
            | read::<v1::TradeStatus, TradeStatus>(input).is_some()
            | read::<v1::Contract, Contract>(input).is_some()
            | read::<v1::Balance, Balance>(input).is_some()
            | read::<v1::GetRegistryResponse, Registry>(input).is_some()
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let (mut stage, a) = (stage(), party("a"));
        let text = "a pays a 70 EUR, a pays a 5 BOND as L1";
        let submit = v1::SubmitRequest {
            submitter: "a".into(),
            trade_id: "t1".into(),
            legs: convert_all(legs(text)),
            ..Default::default()
        };
        let instruct = v1::InstructRequest {
            party: "a".into(),
            coordinator: "c".into(),
            trade_id: "t1".into(),
            legs: convert_all(legs(text)),
            ..Default::default()
        };
        let update = stage.updates("a", Offset::ZERO).remove(2);
        let key = TradeKey { submitter: update.submitter.clone(), id: update.trade_id.clone() };
        let proof =
            stage.ask(&a, |snapshot| Ok((snapshot.receipt(&a, &key)?, snapshot.public_keys()?)));
        let (receipt, keys) = proof.expect("the trade has committed");
        let state = TradeState::Decided(update);
        let mandate =
            stage.ask(&a, |snapshot| snapshot.mandates(&a, None)).expect("it answers").remove(0);
        let registry = v1::GetRegistryResponse::new(&stage.registry, stage.now(), member("a"));
        let draft = stage.hostile().draft(&simulator::stage::trade("a/t1", text), Offset::MAX);
        let sealed = draft
            .encrypt(&stage.registry, &Default::default(), &mut stage.rng)
            .expect("it has keys");
        vec![
            submit.encode_to_vec(),
            instruct.encode_to_vec(),
            v1::TradeStatus::from(TradeStatus { offset: stage.now(), state, in_flight: None })
                .encode_to_vec(),
            v1::Mandate::from(mandate).encode_to_vec(),
            registry.encode_to_vec(),
            v1::Receipt::from(receipt).encode_to_vec(),
            v1::PublicKeys::from(keys).encode_to_vec(),
            sealed.encode(),
        ]
    }
}

/// Whatever is read can be written, and is then read as the same.
pub mod json_messages {
    use api::v1;
    use json_api::{from_json, to_json};

    fn survives<M: prost::Name + Default + PartialEq>(input: &[u8]) -> bool {
        let Some(message) = from_json::<M>(input) else { return false };
        assert!(from_json(&to_json(&message)) == Some(message));
        true
    }

    pub fn run(input: &[u8]) -> bool {
        survives::<v1::SubmitRequest>(input) | survives::<v1::ListContractsRequest>(input)
    }

    pub fn samples() -> Vec<Vec<u8>> {
        vec![
            br#"{"legs":[{"kind":"KIND_ISSUE","amount":"70","memo":"\u00e9"}],"wait":true}"#.into(),
            br#"{"party":"a","at":{"exactly":7},"page_size":2,"page_token":"AQI="}"#.into(),
        ]
    }
}

/// A query says nothing that a body could not.
pub mod queries {
    use api::v1;
    use json_api::{from_json, from_query, to_json};

    fn survives<M: prost::Name + Default + PartialEq>(query: &str) -> bool {
        let Some(message) = from_query::<M>(query) else { return false };
        assert!(from_json(&to_json(&message)) == Some(message));
        true
    }

    pub fn run(input: &[u8]) -> bool {
        let query = String::from_utf8_lossy(input);
        survives::<v1::ListContractsRequest>(&query) | survives::<v1::CoordinateRequest>(&query)
    }

    pub fn samples() -> Vec<Vec<u8>> {
        vec![
            b"party=bank%2Da&as_issuer=true&at.exactly=7&page_size=2&page_token=AQI%3D".into(),
            b"coordinator=c&sides=a&sides=b&settle_by=18446744073709551615".into(),
        ]
    }
}

/// A header and claims, a line each: signed with the node's key, signed with another, and raw.
pub mod tokens {
    use api::token::TokenKey;
    use aws_lc_rs::hmac;
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};

    const SECRET: [u8; 32] = [7; 32];

    fn signed(input: &[u8], secret: &[u8]) -> String {
        let lines = input.splitn(2, |byte| *byte == b'\n');
        let text = Vec::from_iter(lines.map(|line| BASE64.encode(line))).join(".");
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), text.as_bytes());
        format!("{text}.{}", BASE64.encode(tag))
    }

    pub fn run(input: &[u8]) -> bool {
        let key: TokenKey = hex::encode(SECRET).parse().expect("it is hexadecimal");
        assert!(key.verify(&String::from_utf8_lossy(input)).is_err());
        assert!(key.verify(&signed(input, &[8; 32])).is_err());
        key.verify(&signed(input, &SECRET)).is_ok()
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let token = r#"{"alg":"HS256","typ":"JWT"}
{"iss":"harbourline","aud":"harbourline.v1.Ledger","read":"all","act":["a"],"nbf":1,"exp":18446744073709551615}"#;
        vec![token.into()]
    }
}

/// A key set, a header and claims, a line each. Only what the provider's key has signed may pass.
pub mod provider_tokens {
    use access::{KeySet, ProviderConfig};
    use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};

    const CONFIG: &str = "issuer = 'bank'\naudience = 'ledger'\nalgorithms = ['EdDSA']\njwks = ''";

    fn pair(seed: u8) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&[seed; 32]).expect("any 32 bytes are a seed")
    }

    pub fn run(input: &[u8]) -> bool {
        let config: ProviderConfig = toml::from_str(CONFIG).expect("it is one");
        let mut lines = input.splitn(3, |byte| *byte == b'\n');
        let Ok(keys) = KeySet::parse(lines.next().unwrap_or_default()) else { return false };
        let text = Vec::from_iter(lines.map(|line| BASE64.encode(line))).join(".");
        let passes = |seed| {
            let token = format!("{text}.{}", BASE64.encode(pair(seed).sign(text.as_bytes())));
            let header = jsonwebtoken::decode_header(&token).ok();
            header.and_then(|it| keys.verify(&config, &token, &it)).is_some_and(|it| it.is_ok())
        };
        assert!(!passes(8));
        passes(7)
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let key = BASE64.encode(pair(7).public_key());
        let sample = format!(
            r#"{{"keys":[{{"kty":"RSA","n":"AQAB","e":"AQAB"}},{{"kty":"OKP","crv":"Ed25519","kid":"k","x":"{key}"}}]}}
{{"alg":"EdDSA","kid":"k"}}
{{"iss":"bank","aud":["ledger"],"read":"a","act":["a",7],"nbf":1,"exp":18446744073709551615}}"#
        );
        vec![sample.into()]
    }
}

/// Whatever a page token says, a page holds nothing but the asker's own.
pub mod page_tokens {
    use commit::codec::{decode, encode};
    use participant::Cursor;

    use super::*;

    pub fn run(input: &[u8]) -> bool {
        let Ok(cursor) = decode::<Cursor>(input) else { return false };
        let stage = stage();
        for (asker, as_issuer) in
            [("a", false), ("mint", true), ("mint", false), ("registrar", true)]
        {
            let holdings =
                Holdings { party: party(asker), instrument: None, as_issuer, account: None };
            let page = stage.ask(&holdings.party, |it| {
                it.contracts(&holdings, cursor.offset, Some(&cursor), 2)
            });
            for contract in page.into_iter().flat_map(|page| page.contracts) {
                let issuer =
                    &stage.registry.directory.issuer(&contract.instrument).expect("listed");
                assert_eq!(holdings.party, *if as_issuer { issuer } else { &contract.owner.party });
            }
        }
        true
    }

    pub fn samples() -> Vec<Vec<u8>> {
        let holdings =
            Holdings { party: party("a"), instrument: None, as_issuer: false, account: None };
        let cursor_after = |count| {
            let page = stage()
                .ask(&holdings.party, |it| it.contracts(&holdings, it.offset(), None, count));
            encode(&page.expect("it answers").next.expect("there is more"))
        };
        vec![cursor_after(1), cursor_after(2)]
    }
}
