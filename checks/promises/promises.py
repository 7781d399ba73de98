"""The list of promises. Each is a function that yields (held, what to say if not) for every case."""

PROMISES = {}
EXTENDED_ONLY, WIDE_ONLY = set(), set()
# These need the nodes' files or processes, or to know which fault is on. An attached run has none of that.
LOCAL_ONLY = {"H1", "H2", "V3", "A3", "A4", "A5", "A6", "P2", "P3", "F1", "F2", "F3", "F5", "F6", "M2"}
SCRIPTED = {"I17", "I18", "I44", "E4", "G4", "M3"}
LOCAL_ONLY |= SCRIPTED | {"C10", "Q1", "S1", "S2", "S3", "S4", "S5", "Q2", "F8", "F9"}
LOCAL_ONLY |= {"Q3", "Q4", "E9", "F16", "G10", "I19", "N1"}
LOCAL_ONLY |= {"E10", "F18", "F20", "I30", "I31", "I32", "J3", "R8", "R9", "S21"}
BACK_OFFICE = {"C16", "R11", "R12", "G15", "G16", "D20", "D21", "D22", "D23"}
CUSTODY = {"N201", "N202", "N203", "N204", "N205", "N206", "N207"}
NOT_IN_EXTENDED = BACK_OFFICE | CUSTODY | {"D1", "D2", "D3", "D4", "I50", "I51", "I52", "I53"}
NOT_IN_EXTENDED |= {"D5", "D6", "D7", "I46", "I54", "I55", "I56", "I57", "I58"}
LOCAL_ONLY |= NOT_IN_EXTENDED | {"I40", "I41", "I42", "I43"}
UPGRADE_ONLY = {"G14", "S22", "S23", "S24"}
LOST_ONLY, LARGE_ONLY = {"L1", "L2", "L3", "L4", "L5", "L8", "L9", "L13", "N208"}, {"F10", "S6", "S7"}
HARSH_ONLY = {"C13", "C14", "G13", "S11"}
NOT_IN_LARGE = SCRIPTED | {"H1", "H2", "A9", "F5", "F6", "Q1", "Q2", "Q3", "Q4", "S1", "S2", "S3", "S4", "S5"}
NOT_IN_LARGE |= {"F18", "F20", "I32", "S21"}
NOT_IN_UPGRADE = {"H1", "H2", "I18", "I44", "G4", "F6", "M2", "M3", "S1", "S5", "Q1", "Q2", "Q3", "Q4"} | CUSTODY
GOVERNANCE_ONLY, NOT_IN_GOVERNANCE = {"G5", "G6"}, NOT_IN_LARGE | {"F2", "F3", "F8", "M2"}
NOT_IN_HARSH = NOT_IN_LARGE - {"F6", "Q1"} | {"F9", "M2"}
# A run that loses commits has few episodes, and no client that changes mandates.
NOT_IN_LOST = NOT_IN_LARGE | {"C10", "A1", "A7", "A8", "E9", "F3", "F8", "F9"}
# The short form leaves these out, as well as those of an extended run.
NOT_IN_SHORT = {
    "they hold a node to a time": {"F3", "F5", "M2", "C10", "F9", "Q2", "E9", "F16", "I19", "N1", "I31"},
    "they wait out an expiry of 30 s, or have episodes of their own": {"E10", "F18", "F20", "I32", "S21"},
    "their episodes are too long, or need trades to meet within milliseconds": {"H1", "H2", "F6", "Q1", "S1", "S5"},
    "their clients are too much load for a small machine": BACK_OFFICE | CUSTODY,
    "a slow machine may rightly answer otherwise": {"I18", "I44", "G4", "M3", "Q3", "Q4", "G10"},
}


def promise(number, words, extended=False, wide=False):
    def register(rule):
        PROMISES[number] = (words, rule)
        if extended:
            EXTENDED_ONLY.add(number)
        if wide:
            WIDE_ONLY.add(number)
        return rule

    return register


def expected(books, number):
    """The cases of a promise whose episodes say themselves what must come to hold."""
    for entry in books.events["expected"]:
        if entry["promise"] == number:
            yield entry["took"] is not None, (entry["episode"], "- it never held that", entry["what"], entry["health"])
