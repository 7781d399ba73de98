# 10403: a bad message in a file swallowed good ones

**Who found it.** Two independent, model-run tests: of the connectors, and of files as people save them.

**How it showed.** One message had `<2031 of O'Neill` unescaped. Three sound ones after it got no offer and no answer, and the file was deleted. A missing quote or a bare `&` cost the whole file.

**The cause.** A message's end was found with quick-xml's `read_to_end`, which follows quotes and checks references.

**The fix.** `read/envelope.rs` finds it by the names of tags alone, since no tag can hold a `<`. A message that is never closed ends with the element around it, or where the next begins. Only `SplmtryData` can hold another `Document`.
A comment or CDATA that never ends is no section. One that ends only past its message's end tag leaves in doubt what was meant, so the file is refused whole, with that line.

Taking no notice of comments at all was simpler. It would have carried out a message that a sound file has commented out.

**Which tests show it.** `no_character_that_is_added_to_a_message_or_left_out_of_it_reaches_another`, which tries nine faults at every place of a message, and `every_message_of_a_file_is_answered_whatever_stands_beside_it`.
`<All><Document><Document/></All>` was among the files that a test wanted refused whole. It is now two bad messages, and three files that are truly in doubt have taken its place.

**What it cost.** No format changed. The speed is unmeasured.
