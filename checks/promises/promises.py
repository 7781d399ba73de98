"""The list of promises. Each is a function that yields (held, what to say if not) for every case."""

PROMISES = {}
EXTENDED_ONLY = set()


def promise(number, words, extended=False):
    def register(rule):
        PROMISES[number] = (words, rule)
        if extended:
            EXTENDED_ONLY.add(number)
        return rule

    return register
