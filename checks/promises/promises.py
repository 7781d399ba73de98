"""The list of promises. Each is a function that yields (held, what to say if not) for every case."""

PROMISES = {}
EXTENDED_ONLY, WIDE_ONLY = set(), set()
# These need the nodes' files or processes, or to know which fault is on. An attached run has none of that.
LOCAL_ONLY = {"H1", "H2", "V3", "A3", "A4", "A5", "A6", "P2", "P3", "F1", "F2", "F3", "F5", "F6", "M2"}


def promise(number, words, extended=False, wide=False):
    def register(rule):
        PROMISES[number] = (words, rule)
        if extended:
            EXTENDED_ONLY.add(number)
        if wide:
            WIDE_ONLY.add(number)
        return rule

    return register
