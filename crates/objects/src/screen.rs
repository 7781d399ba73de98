//! An allow-list in front of the S3 library, which parses far more than nodes ever send.
//!
//! A panic ends the process, and the library has some for odd dates and headers. So it is shown only
//! the methods, queries and headers that a node uses, each in exactly the form that a node gives it.

use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, HOST, RANGE};
use http::request::Parts;
use http::{HeaderMap, HeaderName, Method};
use shell::objects::AS_OF;

const LISTING_PARAMETERS: [&str; 5] =
    ["list-type", "prefix", "delimiter", "start-after", "continuation-token"];

/// Whether a header's value has the form that a node gives it.
type Form = fn(&str) -> bool;

const HEADERS: [(HeaderName, Form); 10] = [
    (AS_OF, |time| has_shape(time, &"9".repeat(time.len().clamp(1, 19)))),
    (AUTHORIZATION, is_signature),
    (HOST, |host| consists_of(host, "-._:[]")),
    (CONTENT_LENGTH, |length| has_shape(length, &"9".repeat(length.len().clamp(1, 18)))),
    (CONTENT_TYPE, |kind| kind == "application/xml"),
    (RANGE, |range| range.strip_prefix("bytes=").is_some_and(|it| consists_of(it, "-"))),
    (HeaderName::from_static("content-md5"), |digest| consists_of(digest, "+/=")),
    (HeaderName::from_static("x-amz-checksum-sha256"), |digest| consists_of(digest, "+/=")),
    (HeaderName::from_static("x-amz-content-sha256"), is_digest),
    (HeaderName::from_static("x-amz-date"), |date| has_shape(date, "99999999T999999Z")),
];

/// Says what is wrong with a request that no node would make. From any other it removes the headers
/// that nodes do not send, such as a proxy's.
pub(crate) fn screen(request: &mut Parts) -> Result<(), String> {
    let is_listing = |query: &str| {
        let mut names = query.split('&').map(|pair| pair.split('=').next().unwrap_or_default());
        query.split('&').any(|pair| pair == "list-type=2")
            && names.all(|name| LISTING_PARAMETERS.contains(&name))
    };
    match (&request.method, request.uri.query()) {
        (&Method::GET | &Method::PUT, None) | (&Method::POST, Some("delete" | "delete=")) => {}
        (&Method::GET, Some(query)) if is_listing(query) => {}
        _ => return Err("this server can only get, put, list and delete objects".to_owned()),
    }
    let mut kept = HeaderMap::new();
    for (name, form) in HEADERS {
        let Some(value) = request.headers.get(&name) else { continue };
        if !value.to_str().is_ok_and(form) {
            return Err(format!("the header {name} is malformed"));
        }
        kept.insert(name, value.clone());
    }
    request.headers = kept;
    Ok(())
}

/// The key that a request claims to be signed with.
pub(crate) fn key_id(request: &Parts) -> Option<&str> {
    Some(parse_signature(request.headers.get(AUTHORIZATION)?.to_str().ok()?)?.0)
}

/// The key's id, and all that follows it.
fn parse_signature(header: &str) -> Option<(&str, &str)> {
    header.strip_prefix("AWS4-HMAC-SHA256 Credential=")?.split_once('/')
}

fn is_signature(header: &str) -> bool {
    let is_sound = |(_, rest): (&str, &str)| {
        let (date, rest) = rest.split_once('/')?;
        let (region, rest) = rest.split_once("/s3/aws4_request,")?;
        let (names, signature) =
            rest.trim_start().strip_prefix("SignedHeaders=")?.split_once(',')?;
        let signature = signature.trim_start().strip_prefix("Signature=")?;
        let names_are_sound = consists_of(region, "-") && consists_of(names, "-;");
        Some(has_shape(date, "99999999") && names_are_sound && is_digest(signature))
    };
    parse_signature(header).and_then(is_sound).unwrap_or(false)
}

fn is_digest(text: &str) -> bool {
    text.len() == 64 && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

/// A `9` in `shape` stands for any digit.
fn has_shape(text: &str, shape: &str) -> bool {
    let fits = |(byte, wanted): (u8, u8)| byte == wanted || wanted == b'9' && byte.is_ascii_digit();
    text.len() == shape.len() && text.bytes().zip(shape.bytes()).all(fits)
}

/// Whether it is of a modest length, and has only letters, digits and these `signs`.
fn consists_of(text: &str, signs: &str) -> bool {
    (1..=512).contains(&text.len())
        && text.chars().all(|letter| letter.is_ascii_alphanumeric() || signs.contains(letter))
}
