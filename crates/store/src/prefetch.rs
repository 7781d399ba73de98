//! Hints that have the processor fetch memory before it is read.
//!
//! What another thread has just written is a hundred nanoseconds away, and a serial stage would wait for each line in turn.

const LINE_BYTES: usize = 64;
/// Beyond this the processor notices for itself that it is reading in order.
const MAX_BYTES: usize = 1024;

/// For the value itself, and not for what it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    // A hint takes any index, so each line is named by its distance from this.
    let origin: &[u8] = &[];
    let (start, bytes) = (std::ptr::from_ref(value).addr(), size_of_val(value).min(MAX_BYTES));
    let mut line = if bytes == 0 { start } else { start - start % LINE_BYTES };
    while line < start + bytes {
        prefetch_index::prefetch_index(origin, line.wrapping_sub(origin.as_ptr().addr()));
        line += LINE_BYTES;
    }
}

/// The same items, each of which is shown to `fetch` some steps before its turn.
pub(crate) fn fetching_ahead<I: Iterator + Clone>(
    items: I,
    fetch: impl Fn(I::Item),
) -> impl Iterator<Item = I::Item> {
    let mut ahead = items.clone().skip(12);
    items.inspect(move |_| ahead.next().into_iter().for_each(&fetch))
}
