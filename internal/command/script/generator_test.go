package script

import (
	"math/rand/v2"
	"strings"
)

// grammar maps each nonterminal to its alternatives, separated by "¦". "«name»" refers to a nonterminal.
// The first alternative must not be recursive. The golden digests depend on this grammar.
var grammar = map[string]string{
	"program": `local a, b, c, t, log = 1, 2.5, '3', {4, 5, x = 6}, {}
local function f(...) log[#log + 1] = show(...) b = 7 return ... end
local function g(...) «block» end
return {show(pcall(g, 8, 9)), show(a, b, c, t[1], t[2], t.x), log}`,
	"block": "«statement»¦«statement»;\n«block»¦«statement»; «statement»;\n«block»¦«statement»; return «list»",
	"statement": "f(«variable»)¦«variable» = «expression»¦«variable», «name» = «atom», «atom»¦local «name» = «expression»¦" +
		"local «name», «name» = «list»¦f(«list»)¦if «condition» then «block» elseif «condition» then «block» else «block» end¦" +
		"for «name» = 1, 3 do «block» end¦for _, «name» in ipairs({«list»}) do «block» end¦do «block» end¦" +
		"while «condition» do «statement»; break end¦repeat «block» until f(«name») or true¦f(pcall(function(«name», ...) «block» end, «list»))",
	"list":      "«expression»¦«expression», «expression»¦«expression», ...¦f(«list»)",
	"condition": "«expression» «comparator» «expression»¦not «atom»¦«condition» and «condition»¦«condition» or «condition»",
	"expression": "«atom»¦«atom»¦«atom»¦«expression» «operator» «expression»¦(«expression»)¦- «atom»¦(f(«list»))¦" +
		"(«condition» and «expression» or 0)¦#{«atom», 1}¦(function(«name», ...) return «expression» end)(«list»)",
	"operator":   "+¦-¦*¦+¦-¦*¦..¦% 7 +¦/ 4 -",
	"comparator": "==¦~=¦<¦<=¦>¦>=",
	"atom":       "«variable»¦«variable»¦«digit»¦«digit».5¦(...)",
	"variable":   "«name»¦«name»¦t.x¦t[1]¦t[2]",
	"name":       "a¦b¦c",
	"digit":      "1¦2¦3¦4¦5¦6¦7¦8¦9",

	// No string key gets nil, since the layout in Redis would then depend on its garbage collector.
	"table": `local t, r = «constructor», {}
local function check()
  local keys = {}
  for k, v in pairs(t) do keys[#keys + 1] = show(k, v, t[k]) end
  r[#r + 1] = show(table.concat(keys, ' '), #t, cmsgpack.pack(t))
end
for round = 1, 3 do «update» «update» check() «update» «update» «update» check() end
return r`,
	"constructor": "{«fields»}¦{«fields»}¦{«fields», «fields», «fields», «fields», «fields»}¦{unpack({«fields»}, 1, «digit»)}¦{«pairs»}¦" +
		"(function(...) return arg end)(«element», «element», «element»)¦cjson.decode(cjson.encode{«pairs»})¦cjson.decode('[1,2,3,4,5]')¦" +
		`cmsgpack.unpack(cmsgpack.pack{«pairs»})¦cmsgpack.unpack(string.char(144 + «digit») .. cmsgpack.pack(unpack({«fields», «fields»}, 1, 9)))`,
	"pairs":   "«name»«digit» = 1¦«name»«digit»_of_more_than_32_bytes_and_a_digit«digit» = 2, «pairs»¦«name» = 3, «pairs»¦«pairs», «pairs»",
	"fields":  "«element»¦«element», «fields»¦«element», «fields»¦[«digit»] = «element», «fields»¦x = 1, «fields»",
	"element": "«digit»¦«digit»¦nil¦false",
	"key":     "i¦i¦i¦i * 2¦i / 2¦i * round % 11",
	"update": "t[«digit»] = «element»¦for i = «digit», 1«digit» do t[«key»] = «element» end¦for i = 2«digit», «digit», -1 do t[«key»] = «element» end¦" +
		"table.insert(t, «element»)¦table.insert(t, «digit», 1)¦table.remove(t, «digit»)¦t[true], t[false] = «element», «element»¦" +
		"for k in pairs(t) do if (tonumber(k) or 0) % «digit» < 2 then t[k] = «element» or type(k) == 'string' or nil end end¦" +
		"for i = «digit», 1«digit» do t['k' .. i] = «digit» end",

	"syntax": "return show(loadstring([====[«tokens»]====], '=chunk'))",
	"tokens": "«token»¦«token» «tokens»¦«token»«tokens»¦«statement» «tokens»¦a = «expression» «tokens»",
	"token": "a¦1¦.¦..¦...¦e¦0x¦=¦==¦~¦(¦)¦{¦}¦[¦]¦[[¦]]¦[=[¦,¦;¦:¦'¦\"¦\\¦-¦--¦\n¦\r¦#¦\x01¦\x80¦" +
		"if¦then¦else¦end¦for¦in¦do¦while¦repeat¦until¦function¦local¦return¦break¦not¦nil",

	"call": "return show(pcall(function() return «function»(«values») end))",
	"function": "string.byte¦string.char¦string.find¦string.format¦string.gsub¦string.len¦string.lower¦string.match¦string.rep¦" +
		"string.reverse¦string.sub¦table.concat¦table.insert¦table.remove¦table.maxn¦table.getn¦table.sort¦table.foreachi¦" +
		"math.floor¦math.ceil¦math.max¦math.min¦math.modf¦math.frexp¦math.ldexp¦math.atan2¦bit.band¦bit.tohex¦bit.rol¦bit.tobit¦" +
		"assert¦error¦getmetatable¦setmetatable¦ipairs¦pairs¦pcall¦rawequal¦rawget¦rawset¦select¦tonumber¦type¦unpack¦" +
		"cjson.encode¦cjson.decode¦cjson.new().encode_sparse_array¦cmsgpack.pack¦cmsgpack.unpack¦cmsgpack.unpack_one¦" +
		"cmsgpack.unpack_limit¦struct.pack¦struct.unpack¦redis.sha1hex¦redis.error_reply¦redis.status_reply¦redis.setresp",
	"values": "«value»¦«value», «value»¦«value», «value»¦«value», «value», «value»¦«value», «value», «value», «value»¦",
	"value":  "nil¦true¦false¦0¦1¦2¦-1¦-2¦16¦2.5¦2^32¦1e100¦''¦'b'¦'abc'¦'2'¦'%d'¦{}¦{3, 1, 2}¦{'a', 'b'}¦{x = 1}¦type",

	"pattern": "local s, p = '«subject»«subject»', '«items»' local r = {show(pcall(string.find, s, p)), show(pcall(string.gsub, s, p, '<%1>'))} " +
		"pcall(function() for a, b in s:gmatch(p) do r[#r + 1] = show(a, b) end end) return r",
	"subject":    "«character»¦«character»«subject»¦«character»«character»«subject»",
	"character":  `a¦a¦a¦b¦b¦1¦ ¦(¦)¦]¦-¦^¦%¦\000`,
	"items":      "«item»¦«item»«items»¦«item»«items»¦(«items»)¦(«items»)«items»",
	"item":       "«set»«quantifier»¦«set»«quantifier»¦«set»«quantifier»¦«set»¦«character»¦«special»",
	"special":    "^¦$¦()¦%1¦%2¦%b()¦%baa¦%f[«set»]¦[¦%f¦%b",
	"set":        "a¦b¦.¦%a¦%d¦%W¦%z¦%]¦[ab]¦[^a]¦[«subject»]¦[a-«character»]",
	"quantifier": "*¦+¦-¦?",

	"format":    "return string.format('[%«flag»«flag»«width»«precision»«verb»]', «number»)",
	"flag":      "¦¦-¦+¦ ¦#¦0",
	"width":     "¦«digit»¦2«digit»",
	"precision": "¦¦.¦.0¦.«digit»¦.2«digit»",
	"verb":      "d¦i¦u¦o¦x¦X¦e¦E¦f¦g¦G¦s¦q¦c",
	"number":    "0¦«digit»¦-«digit»«digit»¦2«digit»«digit»¦«real»¦-«real»¦«real»¦1/0¦0/0¦2^63¦«digit»e«digit»«digit»",
	"real":      "«digit».«digit»«digit»«digit»«digit»«digit»¦0.«digit»«digit»«digit»«digit»¦«digit».«digit»«digit»e«digit»¦«digit».«digit»e-«digit»",

	"json": "local ok, v = pcall(cjson.decode, [==[«document»]==]) return show(ok, pcall(cjson.encode, v))",
	"document": `«scalar»¦[«document»]¦[«document», «document»]¦{"«text»": «document»}¦[«document»,«document»,«document»]¦` +
		`«scalar»¦«scalar»¦«document»«fragment»¦«fragment»«document»`,
	"scalar":   `«real»¦-«digit»¦"«text»«text»"¦true¦false¦null¦[]¦{}`,
	"text":     `a¦é¦/¦\n¦\"¦\u0000¦\u20ac¦\ud83d\ude00¦a¦b¦«fragment»`,
	"fragment": ` ¦,¦:¦[¦}¦{¦"¦\¦-¦+¦0¦0x¦e¦.¦Inf¦nan¦n¦\udc00¦\u12`,

	"msgpack": "local r = {pcall(cmsgpack.unpack, '«codes»«codes»')} if type(r[2]) == 'table' then r = r[2] end return show(r[1], r[2], r[3])",
	"codes":   `\«code»¦\«code»«codes»¦\«code»\0\«digit»«codes»`,
	"code":    "0¦1¦2¦65¦128¦129¦144¦145¦146¦160¦161¦192¦193¦194¦195¦202¦204¦205¦206¦207¦208¦209¦210¦211¦217¦218¦220¦222¦224¦254",

	"struct": "local f = '«option»«option»«option»' return {show(pcall(struct.size, f)), show(pcall(struct.pack, f, «number», «number»)), " +
		`show(pcall(struct.unpack, f, '\2«codes»abcdefgh\0ijklmnop', «digit»))}`,
	"option": "b¦B¦h¦H¦i¦I¦l¦L¦T¦f¦d¦x¦s¦c¦c0¦c2¦i1¦i3¦i7¦I«digit»¦>¦>¦<¦=¦!¦!2¦ ",

	"math":       "return (string.format('%.11g', «elementary»):gsub('-nan', 'nan'))",
	"exact_math": "return struct.pack('d', «elementary»)",
	"elementary": "math.«unary»(«operand»)¦math.«unary»(«operand»)¦math.«binary»(«operand», «operand»)¦(«operand») % («operand»)",
	"operand":    "«real»¦«real»¦«real»¦-«real»¦«digit»¦-«digit»«digit»¦«extreme»",
	"extreme":    "0¦1¦-1¦1/0¦-1/0¦0/0¦1e-310¦1e15¦-1e22¦«digit»e2«digit»«digit»¦709.7¦-745",
	"unary":      "exp¦log¦log10¦sqrt¦sin¦cos¦tan¦asin¦acos¦atan¦sinh¦cosh¦tanh",
	"binary":     "pow¦pow¦atan2¦fmod",
}

// compatibleGenerators names the start symbols whose scripts have the replies of Redis.
var compatibleGenerators = []string{"program", "table", "syntax", "call", "pattern", "format", "json", "msgpack", "struct", "math"}

// showFunction formats any number of values, without addresses.
const showFunction = "local function show(...) local r = {} for i = 1, select('#', ...) do local v = select(i, ...) " +
	"r[i] = (type(v) == 'table' or type(v) == 'function') and type(v) or tostring(v) end return table.concat(r, '|') end "

func generateSource(symbol string, seed uint64) string {
	var source strings.Builder
	expandSymbol(&source, rand.NewPCG(seed, 0), symbol, 0)
	return showFunction + source.String()
}

func expandSymbol(source *strings.Builder, random *rand.PCG, symbol string, depth int) {
	const maxDepth = 9
	rule, exists := grammar[symbol]
	if !exists {
		panic("undefined nonterminal " + symbol)
	}
	alternatives := strings.Split(rule, "¦")
	rest := alternatives[random.Uint64()%uint64(len(alternatives))]
	if depth > maxDepth && strings.Contains(rest, "«") {
		rest = alternatives[0]
	}
	for {
		literal, reference, hasReference := strings.Cut(rest, "«")
		source.WriteString(literal)
		if !hasReference {
			return
		}
		symbol, rest, _ = strings.Cut(reference, "»")
		expandSymbol(source, random, symbol, depth+1)
	}
}
