# Bug 951: the JSON API committed something other than what was sent

**How it showed.** `9000000000000001.0` committed as 9000000000000002, and `4503599627370497.5` committed too. A body with two `legs` kept the second.

**The cause.** `serde_json` makes an `f64` of any number with a point or an exponent, and `prost-reflect` takes a float for an integer if its fraction is zero
*after* rounding. It also took 18446744073709551616 for 2^64 - 1, and it sets a field each time that it meets it, under either spelling.

| option | verdict |
| --- | --- |
| Refuse every number with a point or an exponent | It is the least code, but `100.0` and `1.9e15` are valid in protobuf's JSON, worked, and are what decimal types and SQL exports write. |
| Take floats below 2^53 | Wrong: 4503599627370497.5 is below it, and rounds to a whole number. |
| `serde_json`'s `arbitrary_precision` | Cargo would turn it on for every crate, and each float would reach a visitor as a map. |
| A `RawValue` for each value | It gives the digits, but scans a text once for each level of nesting. |
| **Take each number's digits from the text, in step with the parser** | Chosen. It takes one more pass, with the scanner that already counted a body's values. |

`input::json::parse` does that, and refuses a repeated key. What is not exactly an integer stays a float, and the gateway refuses every float, since the API has no such field.
Only the definition knows that `tradeId` is `trade_id`, so the gateway checks that too. The price is a tree of values for each request, beside the message. That cost was not measured.

**The siblings.** Receipts and public keys went through the gateway's reader, so a receipt could show one `amount` to a person and verify with another. A provider's key set and its tokens'
claims kept the last of two keys. All now use the one reader, as do the node's own tokens and `submit --file`. Query strings, TOML files and a trace's known fields already refused both faults.

**Tests.** `every_64_bit_field_is_read_exactly_or_refused` walks the definition. `a_trade_commits_exactly_as_it_was_written_or_not_at_all` sends chunked bodies to a real node.
