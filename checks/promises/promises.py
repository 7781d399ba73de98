"""The list of promises. Each is a function that yields (held, what to say if not) for every case."""

PROMISES = {}


def promise(number, words):
    def register(rule):
        PROMISES[number] = (words, rule)
        return rule

    return register
